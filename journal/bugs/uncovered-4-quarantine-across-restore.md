# uncovered-4: a restore broke what the backup had in quarantine

**How it showed.** After an `accept`, the till was called a forger and delivered no more. Or, if it was reinstated and had a later edit of the same run, its groups with receipts were neither merged nor listed.

**Cause.** After a restore, a device uploads its old groups as *late*, with one more edit. `accept` merged them as they were kept, so one dot named two groups. And a quarantine was listed from the run's last merged group on, although late groups may skip.

**Fix.** A kept group notes its incarnation, and is accepted as late in any other. Whatever is not merged is listed.

**Cost.** The kept group's format changes.

**Test.** `groups_that_are_accepted_after_a_restore_are_the_same_as_their_device_uploads` and `a_later_group_does_not_hide_what_a_backup_has_in_quarantine`, in [the scenes](../../testing/sim/src/scenes/outboxes.rs).
