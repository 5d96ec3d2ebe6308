# disks-2 and K24: a power cut was taken for a restore

**Found by** the test pass on disks. K24 was known from the design of the marker.

**How it showed.** A till lost power between the witness's frame and its head. It then said `restored`, and stranded 49 units. A `chmod` after any power cut did the same.

**Cause.** The witness's `ctime` was later than the time in its head, which stood for a restore.

**Fix.** The marker is synced, and a witness records no time and no boot. See [the decision](../decisions/a-durable-marker.md).

**What is left.** A `chmod` still counts as a restore in a folder that format 34 left at a power cut, until its first open. A witness on FAT changes its inode at each mount, and so is refused.

**Tests.** `a_power_cut_is_no_restore_whatever_has_moved_the_files_times` and `a_power_cut_in_format_34_is_no_restore_also_between_a_frame_and_its_head`.
