# turns-4: a restore and a device took the data of another cluster

**How it showed.** By testing on real processes that a node refuses what is not its own. `seamline restore` made servers of one cluster from the backup of another whose scopes had the same names.
And a device that was given a new cluster's token and an old cluster's directory opened as the old device, which no server would ever take.

**Cause.** A backup did not name its cluster. A device compared only the token's home with its own.

**Fix.** Both are refused, with an error that says so. If an authority is lost, `--accept-another-cluster` still rescues the rows.

**Cost.** A backup's label has a new field, so the format changes. A device finds out only after it has read its files, which files its journal as any open does. Its rows and outbox stay as they were.

**Tests.** `a_backup_of_another_format_or_cluster_restores_nothing` and `a_device_that_is_told_to_join_one_cluster_does_not_start_on_the_files_of_another`, in `foreign::`. The other tests there needed no fix.
