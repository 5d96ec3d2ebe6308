# encore-3: a till sells a stocked item as unlimited while two servers are dead (open)

**Found by** the test pass over the fixes of restores and stock.

**How it showed.** 20 of 5 hats sold, by a role that may not read stock.

**Cause.** Since the fix of K29 the seam answers the till's question with `unavailable`, which counts as no answer.

**What is left.** There was no time to try a fix. The cause is from reading.

**Test.** The case `encore-3`, which is expected to fail.
