# seals-7: a device failed edits for up to a second after its disk had room again

**Found by** the audit. It is K76.

**How it showed.** In the audit's `tickets` with a default restore, seed 25885395, a gate answered two scans with "the disk failed, or is full", 0.4 s and 0.6 s after the disk had room. That was one of 23 full disks in the run. Nothing was lost.

**Cause,** from the record and the code. A sync that cannot write the witness is tried again after `DISK_RETRY_INTERVAL`, which is 1 s. Until then `check_saving` gives every new edit the old error, without trying the disk. An ordinary full disk fails the journal's append instead, which each edit tries afresh.

**Fix.** A call that finds the last sync failed first [repeats it](../../crates/device/src/shell/recheck.rs) on a thread of its own, and goes on if that succeeds. Letting the edit in unchecked would have had it wait for room, where it must fail and save nothing.
Since more threads now sync, the disk itself remembers a failed `fsync`, and fails every later sync.

**Cost.** While the disk fails, each call tries one write. If that is slow, a call waits up to 0.5 s, and the next second's calls go by the old error.

**Test.** `full_disks::a_till_whose_sync_has_failed_sells_as_soon_as_there_is_room`.
