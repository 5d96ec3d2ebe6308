# handheld-7: the groups that are kept for a backup filled the disk for good

**Found by** the test pass on a device as an app drives it.

**How it showed.** On a disk of 48 MiB, some 820 writes of one key of 50 kB left a device refusing every edit.

**Cause.** Dropping groups [took as much room again](handheld-6-unwatch-fills-the-disk.md), which lowered the allowance, and so caused a larger drop. The allowance also left no room to file a turn.

**Fix.** That of handheld-6. And the room by which the allowance goes now counts SQLite's log as free, and leaves out 16 MiB for filing.

**Cost.** With less than 48 MiB free a device keeps fewer groups than the old rule allowed, and never less than 4 MiB.

**Tests.** The case `handheld-7`.
