# seals-7: a device failed edits for up to a second after its disk had room again

**Found by** the audit. It is K76.

**How it showed.** In the audit's `tickets` with a default restore, seed 25885395, a gate answered two scans with "the disk failed, or is full", 0.4 s and 0.6 s after the disk had room. That was one of 23 full disks in the run. Nothing was lost.

**Cause,** from the record and the code. A sync that cannot write the witness is tried again after `DISK_RETRY_INTERVAL`, which is 1 s. Until then `check_saving` gives every new edit the old error, without trying the disk. An ordinary full disk fails the journal's append instead, which each edit tries afresh.

**Fix.** A call that finds the last sync failed first [repeats it](../../crates/device/src/shell/recheck.rs) on a thread of its own, and goes on if that succeeds. Letting the edit in unchecked would have had it wait for room, where it must fail and save nothing.
Since more threads now sync, the disk itself remembers a failed `fsync`, and fails every later sync.

**It came back on a busy machine,** once in four whole runs of the tests, in up to three ways.

| what happened | now |
| --- | --- |
| One try took over 50 ms to fail, so the next second's calls did not try at all. That was meant to spare them a disk that fails slowly, but a thread that waits for a core looks the same. | The calls share an allowance of 2 s, which is earned back in 20. They go by the old error only while it is spent. |
| A try that was going to succeed took over 0.5 s, so its call was refused. | A call waits for 2 s. |
| The driver's own sync had failed before there was room, and said so only after a call's had succeeded. | Such a sync is repeated at once, and its failure refuses nothing. |

**Cost.** While the disk fails, each call tries one write. If that is slow, calls wait for some 2 s in all, and then for a tenth of the time.

**Test.** `full_disks::a_till_whose_sync_has_failed_sells_as_soon_as_there_is_room`, those in `recheck.rs`, and `a_failure_that_is_reported_after_the_disk_has_worked_again_refuses_no_call`.
