# K23: a restore in place after a power cut went unnoticed

**Found by** the design of [the marker](../decisions/witness-marker.md).

**How it showed.** If the clock had gone back, or only the disk had lost power, the restored till kept its rights and sold a seat twice.

**Cause.** The cut took back the marker's renames, which were not synced.

**Fix.** The rename is synced before the sale reaches the journal. See [the decision](../decisions/a-durable-marker.md).

**What is left.** Where files have no time of creation, a marker that a restore deletes and makes again may get its old inode number.

**Tests.** `a_backup_is_noticed_after_a_power_cut`.
