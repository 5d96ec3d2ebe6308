# disks-12: `backup` succeeded without the list of erasures

**Found by.** The test pass on disks.

**How it showed.** With the cluster's directory on a full disk, `backup` exited with 0. A restore of an earlier backup then brought a name back.

**Cause.** The error and the timeout of updating that list were dropped.

**Fix.** Every command warns if it cannot write the list. `backup` writes its file, tries again, and fails if the list is still stale. With `--partial` or `--accept-missing-edits` it does not, since the root may then be out of reach. A first version also warned whenever one host had just stopped serving, which a test of the revocation commands caught.

**Test.** `scripts/test-cases disks-12`.
