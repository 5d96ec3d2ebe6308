# roll-1: a wiped till answered the roll for its former self

**Found by** the drills of the new recovery.

**How it showed.** It had enrolled after the backup, and used its token again after the restore. The recovery ended by itself, without that till's edits.

**Cause.** A device that had enrolled since the restore counted as back, as if its token had been unused.

**Fix.** Only a device that enrolled before the restore can be back.

**Tests.** The case `roll-1`.
