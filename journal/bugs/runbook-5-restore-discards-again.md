# runbook-5: a restore discarded a reinstated till again

**Found by** the test pass on the operator's commands.

**How it showed.** A till was discarded in the backup, and was later reinstated and sold 14C. After a plain restore it was shut out with no word, and 14C sold again.

**Cause.** `restore` took only stricter rulings from `cluster.toml`.

**Fix.** A later file of the backup's own incarnation must have known the ruling, so if it no longer has it, the restore lifts it too. A file of a later incarnation may never have known. The device is then only revoked, so that its sales show in quarantine, and `restore` names it.

**Tests.** `a_device_that_was_reinstated_after_the_backup_brings_its_edits_back`.
