# operator-7: `backup` replaced a backup that it did not cover

**Found by** the test pass on the operator's commands.

**How it showed.** It replaced another cluster's backup. After the restore of an older backup, the nightly one replaced the only file with the later sales.

**Cause.** Only a partial backup read the label of the file that it replaced.

**Fix.** `Label::check_supersedes` judges every replacement: the same cluster, and a cut that includes the earlier one. A restored cluster's cuts say nothing of the incarnation before, so `restore` notes its backup's cut in `DIR/restored-from`. A nightly backup then still replaces the file that was restored, and earlier ones.

**Test.** `no_command_replaces_the_only_copy_of_another_cluster` and `after_a_restore_a_backup_replaces_those_that_were_restored_and_no_later_one`.
