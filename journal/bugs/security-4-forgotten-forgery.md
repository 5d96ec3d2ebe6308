# security-4: a gate kept a forged ticket that no server had

**How it showed.** A till gave one dot to two groups across a partition, and sent 420,000 more. The one host with the ticket lost its disk. A gate went on admitting by it, with no alarm.

**Cause.** A mark says only that some group was merged under a dot. What it was, a host kept in memory, in a window that the forger could flush.

**Fix.** Each scope stores 16 bytes of SHA-256 for each group that it merges. They are copied, backed up and digested with the rows. A skipped group with another fingerprint, or none, is a forgery. The window is gone.
What servers add to a group is left out: remarks, the late marker, and word of a late sale. A group whose dot holds a salvaged device's stand-in accuses nobody at its upload.

**Cost.** The format changes. Each group costs a SHA-256, and one more key of about 40 bytes in each scope that it edits, in the same write.
Throughput was not measured. The 9 MiB of memory are saved.

At first nothing forgot them. That was [bounds-1](bounds-1-fingerprints.md).

**Tests.** `a_forgery_is_noticed_however_long_after_and_at_a_host_that_only_copied_the_scope`, `a_stand_in_accuses_no_copy_of_its_device_that_still_has_the_group` and `a_sale_that_a_backup_has_is_the_same_group_when_it_is_uploaded_again_after_the_restore`, in the store.
