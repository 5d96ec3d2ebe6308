# rollout-8: after two restores, `backup` replaced no older file

**Found by** the test pass on upgrades.

**How it showed.** `backup` refused to replace a file that it had all of.

**Cause.** A restored directory noted only the cut of its own backup, which names no lane of earlier incarnations.

**Fix.** It inherits the old directory's note, if the backup is of that directory's incarnation.

**What is left.** A backup of format 33 names only the last batch of its cut, so nothing shows that it includes a cut of another lane. That case is still expected to fail.

**Tests.** The cases `rollout-8`.
