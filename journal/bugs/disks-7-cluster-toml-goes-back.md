# disks-7: a power cut took `cluster.toml` back

**Found by** the test pass on disks.

**How it showed.** `set-roles` narrowed a role. After a power cut and a restore, the role was wide again.

**Cause.** No sync of the directory followed the rename.

**Fix.** Every output goes through [one type](../decisions/one-way-to-write-a-file.md), which syncs the directory.

**Test.** `scripts/test-cases disks-7`.
