# rollcall-9: an import that changed nothing needed the flag

**Found by** the test pass over the recovery.

**How it showed.** A repeated import after the backup was named as a lost change.

**Cause.** Every import noted itself.

**Fix.** One whose items all exist notes nothing, unless its last run was cut short. A catalog with prices or other terms is still noted, since it writes them again, over edits that it may not have seen.

**Cost.** One read for each 64 items, up to the first that is new.

**Test.** The cases `rollcall-9`.
