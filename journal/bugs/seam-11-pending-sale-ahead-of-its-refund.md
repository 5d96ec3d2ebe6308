# seam-11: a pending sale overtook its own till's refund

**Found by** the test pass on stock.

**How it showed.** Offline, a desk refunded 14C and left its next sale pending. Back online, that sale was declined as `seat_taken`.

**Cause.** A claim overtakes the outbox. The wallet allowed for that only for hand-backs, and only for `none_now`. And the refund of an open loan or of a slice goes by way of the site's seam, so it can be received and still not be at the item's.

**Fix.** Part of [one rule](../decisions/refusals-follow-their-causes.md). The wallet takes no shortage as final for a claim that it made before a cut had its refund of that item, or an earlier run's groups. A router puts the refusal off while its cut has a refund of the item that no seam has finished with.

**Tests.** Its case in `testing/cases/test_stock.py`, and `a_pending_sale_is_declined_only_by_a_claim_that_followed_its_tills_refund` in `own_units.rs` of the scripted device tests. A second case stops the site's seam, for an open loan, a slice and a stock scope.
