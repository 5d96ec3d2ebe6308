# pocket-7: a till answers nothing while its disk hangs in writes (open)

**Found by** the test pass over the fixes of tills and disks.

**How it showed.** After 300 sales not even `status` was answered.

**Cause.** By reading, the journal makes room under the device's lock, which the 20 s limit needs too.

**What is left.** There was no time to try a fix.

**Test.** The case `pocket-7`, which is expected to fail.
