# encore-4: a gateway answers 200 to a change that lost history took (open)

**Found by** the test pass over the fixes of restores and stock.

**How it showed.** A repeated withdrawal was not made.

**Cause.** It repeats a change only after a restore.

**What is left.** There was no time to try a fix. The cause is from reading.

**Test.** The case `encore-4`, which is expected to fail.
