# roll-4: a copy that lacked only plain edits counted as back

**Found by** the drills of the new recovery.

**How it showed.** A copy of a running device was put back, with the witness left alone. The recovery ended by itself, and an edit showed without its cause.

**Cause.** Only sales, reservations and groups with memos advanced the witness, so the copy passed for a restart.

**Fix.** Every group advances it. A plain commit now costs the two syncs that a sale does, and such a copy gives up its rights.

**Tests.** `a_backup_that_misses_only_a_plain_edit_is_a_copy_too`, and the case `roll-4`.
