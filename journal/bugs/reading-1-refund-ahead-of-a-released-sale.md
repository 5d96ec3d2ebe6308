# reading-1: after a restore, a refund that came before its released sale was dropped

**Found by** a reading of the code, in the test pass over the operator's tools.

**How it showed.** A backup had the release of a missing till's seat. The till then delivered its sale, and a desk refunded it. After the restore the desk's refund came back first. The refunded seat was `seat_taken` for good.

**Cause.** A seam took a unit that is granted and not out for one that was refunded already. But a released unit is so too. The booking of a sale knew that, and the two paths of a refund did not.

**Fix.** All three ask `known_sales`. A refund of any other unit waits for its sale.

**Cost.** A repeated refund of a sale from before a restore stays in its grant's row of early refunds.

**Test.** The case `reading-1`.
