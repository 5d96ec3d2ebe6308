# disks-12: `backup` succeeded without the list of erasures

**Found by.** The test pass on disks.

**How it showed.** With the cluster's directory on a full disk, `backup` exited with 0. A restore of an earlier backup then brought a name back.

**Cause.** The error and the timeout of updating that list were dropped.

**Fix.** Every command warns of it. `backup` writes its file, tries again, and fails if the list is still stale. With `--accept-missing-edits` it only warns, since the root may then be beyond reading.

**Test.** `scripts/test-cases disks-12`.
