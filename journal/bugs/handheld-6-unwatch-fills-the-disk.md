# handheld-6: `unwatch` filled the disk for good

**Found by** the test pass on a device as an app drives it.

**How it showed.** A device with 78 MiB of rows and 63 MiB free unwatched them, and then failed every edit, through any restart.

**Cause.** SQLite logs each page that it frees, and a turn was filed in one transaction. A failed flush left the log at its size, and every open had to make the same flush.

**Fix.** Deletions are [filed in steps](../decisions/filing-in-steps.md) that fit the room, and a flush that finds the disk full empties the log.

Looking for the same mistake found a second way: a device that watched more than its disk holds could not `unwatch`, since two turns of rows had to be filed first. The rows of a new shape now end turns early as the room shrinks, and stop 2 MiB short of a full disk.

Rows that arrive a few at a time, in cuts, and the device's own edits can still take the last of a disk. Other files must then make room. That was not tried, for lack of time: a cut also brings rights and receipts, so it cannot simply be refused.

**Cost.** One more pass over a turn's keys, if the database is larger than an eighth of the free room.

**Tests.** The cases `handheld-6` and `handheld-6-overfull`, and `remainder_tests`. The case `handheld-6-growing` is expected to fail.
