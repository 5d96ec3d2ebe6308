# sales-1: a restored till took a new sale for a retry

**Found by** the check of the fixes.

**How it showed.** The app's counter had gone back too. A pass for another day, or at another price, was said to be sold already.

**Cause.** The fix of design-4 compared only the item, the count, the seats and a customer that both sales named.

**Fix.** It also compares scope, price, days, `admits` and gate, and each field of the new sale's customer. Only a confirmed order can be repeated. The drawer is not compared, since the order's rows lack it.

**Test.** `scripts/test-cases sales-1`.
