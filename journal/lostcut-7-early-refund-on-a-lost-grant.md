# lostcut-7: a refund that comes before its sale on a lost grant is dropped (open)

**How it showed.** Found by reading, and shown in the escrow. A grant is lost with a cut, its till sells a seat offline, and the sale is refunded elsewhere before that till syncs. The seat then counts as sold.
Nothing is sold twice, and giving the refund again brings it back.

**Cause.** An early refund waits beside its right, and there is none. The fix of [restoring-4](restoring-4-refund-before-its-late-sale.md) covers only grants from before a restore.

**Why it is open.** No fix has been tried. A seam cannot tell a lost grant from one that is retired, so the same fix would keep a row for good for every repeated refund.

**Test.** `forced_tests::a_refund_that_comes_before_its_sale_on_a_lost_grant_waits_for_it` in `escrow` is expected to fail.
