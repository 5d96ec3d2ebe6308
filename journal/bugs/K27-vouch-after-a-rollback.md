# K27: a vouch took a file system that had been rolled back

**Found by** the reading of the known issues.

**How it showed.** Servers 1 and 2 granted a seat while 3 was cut off. The till went away, 1 died, and all of 2's file system went back to a snapshot, under a running kernel. `vouch 2` needed no flag, and the seat was free again.

**Cause.** Every note that a server kept was on the file system that went back. [The argument that nothing could know](../decisions/what-a-vouch-can-check.md) left out the kernel, which a vouch with no flag already requires to be the same.

**Fix.** Each sync of the seams' log also notes the log's end in `/dev/shm`, before a voter acts on that sync. A start that finds the log shorter, or the note gone, puts the directory in doubt.
The kernel's keyring would do too, but containers commonly forbid it.

**Cost.** One write to memory for each sync. Where `/dev/shm` does not outlast the process, as in many containers, a vouch needs its flag.

**What was left.** A virtual machine that goes back *with its memory* has the same boot, and an old note. The earlier argument does hold for that: no byte in reach differs. So the note is gone, and [every vouch needs its flag](../decisions/majorities-and-flags.md).

**Tests.** `a_vouch_for_a_machine_that_went_back_with_its_memory_needs_its_flag`.
