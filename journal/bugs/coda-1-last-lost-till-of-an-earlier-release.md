# coda-1: a doubt did not end if the last lost device ran 0.2.0

**Found by** the test pass that tried to break [the fix of retake-5](retake-5-old-device-hides-a-lost-till.md).

**How it showed.** Every till had synced, no stock was granted, and `cluster recovery` asked for its flag.

**Cause.** Such a library reports no count, so it was counted again a second late, lest it pass for another device of its second. That made it a newcomer to those who had been told of it.

**Fix.** It is counted with its true date, and a mark. Devices are also told a hash of those that enrolled in the latest second. A marked device of that second counts only if the second has that hash again. Dropping the extra second alone would have brought retake-5 back.

**What is left.** The flag is still needed if that second has over 64 devices, or one that the witness was not told of. It is also needed if a lost device's certificate was renewed in the lost history, since that has the later date. That is open, and no fix was built: a certificate would have to carry its first date too, and there was no time for that.

**Cost.** In format 35, a count of enrolments takes 11 more bytes. A host reads up to 65 more dates at a cut with a new enrolment, and at a greeting. That was not measured.

**Test.** The case `coda-1`. `coda-1-renewed` is expected to fail.
