# K3: a plain restore lost the sales of a till that had moved

**Found by** the reading of the known issues. The test pass on clients' records reproduced it.

**How it showed.** A till sold five passes after the backup, and moved to another site. After the restore all five were gone, with no alarm.

**Cause.** `move_to` replaced the database, and its kept groups with it.

**Fix.** The move leaves the old device in a folder, with its key and kept groups, and no rows or memos. It is open beside its successor until a backup has its last cut, and after a restore `sync` waits for it to deliver.
The successor could not offer the groups itself, since their writers, role, seals and home are the old id's. Refusing the move until a backup would have kept a cluster with no backups from ever moving a till.
It costs a second connection and a copy of the kept groups, until the next backup.

**What is left.** The runbook has the old id revoked, so its sales come back into quarantine, and erasures do not reach its folder. A revoked device gets no cut, so after a restore that folder stays for good. Restoring a backup older than the one that ended the folder loses its groups with no alarm. A wiped till has no copy. To name those takes [the roll](../decisions/recovering-from-a-restore.md).

**Tests.** The case `K3`, and `a_moved_device_offers_the_edits_of_its_revoked_id_and_keeps_them_only_until_a_backup_has_them`.
