# operator-11: a restore made `erase` forget an archive

**Found by.** The test pass on the operator's commands.

**How it showed.** After a backup from before an archive was restored, `erase --matching` succeeded while that file had the buyer.

**Cause.** Archives were known only by their rows in the cluster.

**Fix.** The cluster's directory lists an archive before its file gets its name, and `restore` hands that list on. `erase` adds those that it finds in the cluster, such as an earlier release's.

**Test.** `scripts/test-cases operator-11`.
