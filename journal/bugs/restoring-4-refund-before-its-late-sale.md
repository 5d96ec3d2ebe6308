# restoring-4: after a restore, a refund that came before its sale was dropped

**How it showed.** A till sold offline, the cluster was restored, and the sale was refunded elsewhere before that till had synced. The unit then counted as sold for good, so it could not be released.

**Cause.** An early refund waits beside its right. After a restore the right may be lost. And a lender that is not the holder's home did not pass the refund on, since the loan was closed and lacked the unit.

**Fix.** For a grant from before a restore, the item's keeper keeps whatever a refund names that the loan has never had. It acts on that as it books the late sale.

**Cost.** One small row for each grant whose refunded sale never arrives, because the restore lost it or the refund was made up. It stays for good, and each new leader reads it once. Only a role with `refund` can cause one.

**Test.** `forced_tests::a_refund_that_comes_before_its_late_sale_waits_for_it` in `escrow`, with the root and a site as lenders, and with rights that the backup has and lacks.
