# seam-9: a deleted item was `sold_out`

**Found by** the test pass on stock.

**How it showed.** A server that had once refused an item said `sold_out` after the item was deleted, with nothing sold.

**Cause.** Routers were sent the deleted item's availability, which has no units at all.

**Fix.** They are sent one that lacks nothing. So a router of any format forwards the claim, and the leader says `unknown_item`.

**Tests.** Its case in `testing/cases/test_stock.py`.
