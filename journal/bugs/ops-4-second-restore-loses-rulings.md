# ops-4: a second restore, of an earlier backup, let a stolen device back in

**How it showed.** A device was revoked between two backups. The later one was restored, and then the earlier, from the new directory. The device was in good standing again.

**Cause.** If the backup had the latest word on devices, `restore` left the revocations, discards and editions out of the new `cluster.toml`. Only the next `seamline cluster` command put them there.

**Fix.** `restore` writes those of the placement that it founds.

**Cost.** None.

**Test.** `procedures::a_restore_of_an_earlier_backup_keeps_what_the_last_restore_had`.
