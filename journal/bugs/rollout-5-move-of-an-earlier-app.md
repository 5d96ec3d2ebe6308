# rollout-5: `seamline move` locked an earlier app out

**Found by** the test pass on upgrades.

**How it showed.** After a move that failed, an app of 0.2.0 called its files damaged. After one that worked, it ignored its former device, so a restore lost those sales.

**Cause.** The command opened the folder as its own, which migrates it.

**Fix.** This release leaves an empty file `format-35` in each folder that it opens, and the command refuses one without it.

**Tests.** The cases `rollout-5`.
