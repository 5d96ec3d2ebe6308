# recovery-12: three commands report success falsely

**How it showed.** `backup` read from two servers that were cut off, and had none of 100 edits with receipts. `release-frozen --except` with a mistyped name released the item that had sold. `move` said "Done." after the steward had called it off.

**Cause.** The backup took any serving host's cut. The exception was only a filter. The move waited only until the scope had stopped moving.

**Fix.** A backup first asks every member what its log holds, and its cut must include all of that. A receipt is in two logs, so it can do without one member, which may be silent or hold what it cannot pass on. With two members silent it fails, unless it is
given `--accept-missing-edits`, and then says what it may lack. With one silent and another started since, it warns, since that one cannot know whether it has lost data.
We first asked only for a majority of each scope's hosts. That is not enough: one host and any other server give receipts.

`release-frozen` releases nothing if an exception names no item, and `move` fails unless the scope is on the hosts that were asked for.

**Cost.** A backup now fails while two members are down, unless it has the flag. The operator's calls have two more requests, so the format changes.

**Test.** The simulator's oracle requires of every backup all that had a receipt when it began. See the scenes `a_backup_from_a_host_that_lags_has_every_receipt` (`backup-of-any-cut`) and
`no_backup_is_taken_of_one_side_of_a_partition` (`backup-ignores-silent-pair`). On processes: `a_backup_of_one_side_of_a_partition_fails_or_says_what_it_may_lack`,
`a_mistyped_exception_releases_nothing` and `a_move_that_is_called_off_is_not_reported_as_done`.
