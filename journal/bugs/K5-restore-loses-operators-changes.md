# K5: a restore lost operators' changes, and said nothing

**Found by** the reading of the known issues. The test pass on clients' records reproduced it.

**How it showed.** An item that an office had created after the backup was `unknown_item`.

**Cause.** A change to stock is a seam's decision, and no device keeps it. Commands keep nothing either.

**Fix.** Devices note their latest stock requests, and commands note their changes in the cluster's directory. Each that the backup lacks keeps [a recovery](../decisions/recovering-from-a-restore.md) open, and is named, until an operator accepts the loss. The operator must still make it again.

**Tests.** `recovery::operators_changes_are_named_only_if_the_backup_lacks_them`.
