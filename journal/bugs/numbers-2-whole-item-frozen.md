# numbers-2: one sale on a lost grant froze a whole item, if that was newer than a restore

**How it showed.** By attacking [rests-1](rests-1-seats-added-again-after-a-lost-cut.md), which caused it, in a unit test. An item was created after a restore, and seats were added to it. A sale of one of those on a grant that a cut had lost, or a made-up one, froze all its free seats.

**Cause.** Whether to doubt went by what had lost the grant. What to freeze went by whether the cluster had ever been restored, and then all seats of a later item are new.

**Fix.** Both go by what lost the grant. A sale of a place beyond the map still freezes all seats that are newer than the restore, as it did before rests-1.

**Cost.** None.

**Test.** In `escrow`, `a_sale_on_a_lost_grant_freezes_only_the_added_seats_of_an_item_that_is_newer_than_a_restore`.

**Since then.** A sale [names its seats by their labels](twice-1-seat-added-again.md), so this rule and its cost are gone. The test is now `a_sale_on_a_lost_grant_freezes_no_seat_of_an_item_that_is_newer_than_a_restore`.
