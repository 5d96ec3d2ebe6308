# deletions-3: a live cluster takes in a restored directory

**How it showed.** After one lost disk, the operator restored a backup and gave that server its `data-N`. It counted as repaired, took the lead, and reported 10 sold for 30.

**Cause.** A restore wrote no stamp, and a directory with no stamp is anybody's.

**Fix.** A restore first writes each directory's owner into `reserved`, which stays until the first start writes the stamp. That also catches swapped directories, and restored files that were copied over a server's own, beside its old stamp. It cannot write the stamp itself, which forbids `--found`.

**Cost.** None.

**Test.** `a_restored_directory_is_refused_by_the_old_cluster_and_by_any_other_server`, on processes.
