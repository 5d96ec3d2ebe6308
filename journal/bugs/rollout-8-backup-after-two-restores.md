# rollout-8: after two restores, `backup` replaced no older file

**Found by** the test pass on upgrades.

**How it showed.** `backup` refused to replace a file that it had all of.

**Cause.** A restored directory noted only the cut of its own backup, which names no lane of earlier incarnations.

**Fix.** It inherits the old directory's note, if the backup is of that directory's incarnation.

**What is left.** A backup of format 33 names only the last batch of its cut, so nothing shows that it includes a cut of another lane. That case is still expected to fail.

**Tests.** The cases `rollout-8`.

**Options for format 33, none built.** To trust the files' dates, or any backup of an earlier incarnation, would replace a fuller file after the restore of an earlier one. That may be the only copy of some edits. To compare the two files row by row cannot tell a row that was removed from one that was lost. The refusal loses nothing.
