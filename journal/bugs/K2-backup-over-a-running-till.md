# K2: a till confirmed sales after a backup had been copied over its files

**Found by** the fix of [restore-under-1](restore-under-1-database-replaced-while-open.md), which left it.

**How it showed.** Five sales that were confirmed after the copy had ended were gone at the next open.

**Cause.** The till wrote to rings that had lost their names, or after a gap in rings that were overwritten. Only a flush looked at the files.

**Fix.** Each sync checks the inodes, the database's tag and the last sector that was saved, before it writes and after. If they are not the device's own, it stops. That costs about a dozen cached system calls for each sync.

**What is left.** Sales that were saved before the copy, and had not been uploaded, are overwritten as by any restore.

**Tests.** `nothing_is_called_saved_once_a_backup_is_put_back_under_an_open_device`, for nine ways of restoring.
