# rollcall-4: a move just before the backup needed the flag

**Found by** the test pass over the recovery.

**How it showed.** The recovery waited for a moved till's old id, whose folder was already deleted.

**Cause.** The former device said that it had moved only when its successor was next opened. A backup in between had its groups, but not that word.

**Fix.** The move itself opens the former device and syncs it.

**Cost.** A move takes up to 10 s longer. If that sync fails, the move stands, and such a restore needs the flag as before.

**Test.** The case `rollcall-4`.
