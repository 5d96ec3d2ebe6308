# encore-1: a gateway's key adds stock twice after two restores (open)

**Found by** the test pass over the fixes of restores and stock.

**How it showed.** 20 of 15 shirts sold.

**Cause.** The fix of shift-2 drops a refused answer, and moves to a new key at the seam.

**What is left.** There was no time to try a fix. The cause is from reading.

**Test.** The case `encore-1`, which is expected to fail.
