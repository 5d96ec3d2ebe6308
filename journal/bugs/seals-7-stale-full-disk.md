# seals-7: a device can fail edits for up to a second after its disk has room again

**Open.**

**How it showed.** In the audit's `tickets` with a default restore, seed 25885395, a gate answered two scans with "the disk failed, or is full", 0.4 s and 0.6 s after the disk had room. That was one of 23 full disks in the run. Nothing was lost.

**Cause,** from the record and the code. A sync that cannot write the witness is tried again after `DISK_RETRY_INTERVAL`, which is 1 s. Until then `check_saving` gives every new edit the old error, without trying the disk. An ordinary full disk fails the journal's append instead, which each edit tries afresh.

**What would end it.** A new edit or sale should start the retry at once, and fail only with a sync that began after it.
