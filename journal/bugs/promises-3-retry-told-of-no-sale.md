# promises-3: a retry was told that its sale was made, and it never was

**How it showed.** A double tap, or a retry while the first tap waited for rights, got `NameInUse`. The first tap was then refused, and the app had taken money for nothing.

**Cause.** The till gave that error for a name that was merely under way. It also gave it for a sale that was only pending, one that had been declined, one that another till had made, and one that was committed but not yet saved.
Two `Till`s of one device did not see each other's taps, so a double tap could sell twice, and an upgrade's repeat competed with its own first try.

**Fix.** A repeat of a sale, or of an upgrade with a `new_line`, waits for the first tap to end or be cancelled (`tickets/src/turns.rs`), whichever `Till` it came through. An error that tells of an earlier sale,
upgrade or refund is held back until that is saved. `NameInUse` is only for this till's confirmed sale: the others are `NamePending`, `NameDeclined` and `NameTaken`, which are `OrderState` in Python and Kotlin. In JSON all stay `conflict`, with a `state`.
The gateway already took turns by key, and waited for the save.

**Cost.** A repeat can wait as long as the first tap, and then as long again for itself. An app that caught `NameInUse` for another till's name must now catch the other error.

**Test.** `processes/retries.rs`, all four. In the SDKs, `test_a_retry_of_a_pending_sale_is_not_told_that_it_was_made` and "a retry is told how its sale stands".
