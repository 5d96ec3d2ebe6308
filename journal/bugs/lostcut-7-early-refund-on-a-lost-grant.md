# lostcut-7: a refund that came before its sale on a lost grant was dropped

**How it showed.** Found by reading, and shown in the escrow. A grant was lost with a cut, its till sold a seat offline, and the sale was refunded elsewhere before that till synced. The seat then counted as sold.

**Cause.** An early refund waits beside its right, and there was none. The fix of [restoring-4](restoring-4-refund-before-its-late-sale.md) covered only grants from before a restore.

**Fix.** A lender that finds neither right nor loan keeps the refund's units under `$unmatched/<grant>`, and acts on them as it books the sale. A site passes the refund on too, since the item's keeper may book part of that sale.

**Cost.** A seam cannot tell a lost grant from a retired one. So a refund that is repeated after its grant was retired leaves one small row for good, or two for a site's grant. That is [bounds-4](bounds-4-repeated-refunds.md). Only a role with `refund` can cause one.
It is not a return, so no leader reads it unless that grant is named again. Each word of a late sale costs one more lookup.

**Tests.** `forced_tests::a_refund_that_comes_before_its_sale_on_a_lost_grant_waits_for_it` and `an_early_refund_on_a_sites_lost_grant_waits_wherever_the_sale_is_booked` in `escrow`, and the trace `lost-sales`.
