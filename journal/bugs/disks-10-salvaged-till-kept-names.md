# disks-10: a salvaged till kept erased names

**Found by.** The test pass on disks.

**How it showed.** An erased name stayed in `damaged-1`, in the folder of a till that synced.

**Cause.** A purge knew only the live files.

**Fix.** A purge deletes the folders that salvages have left. Damaged files can be neither searched nor blanked, and may have any watched order, so any new erasure does that. The salvage has taken all that it could read from them. The cost is that they cannot be examined afterwards, which the command and the manual say.

**Test.** `scripts/test-cases disks-10`.
