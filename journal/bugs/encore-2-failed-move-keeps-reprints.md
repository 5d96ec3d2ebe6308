# encore-2: a failed move lets a revoked desk's reprints admit (open)

**Found by** the test pass over the fixes of restores and stock.

**How it showed.** The buyer's own code was then a `duplicate`.

**Cause.** The fix of shift-4 writes its rows before any server has checked the token.

**What is left.** There was no time to try a fix. The cause is from reading.

**Test.** The case `encore-2`, which is expected to fail.
