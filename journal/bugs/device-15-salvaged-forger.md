# device-15: a salvaged, revoked device was called a forger

**How it showed.** Nothing of its outbox reached quarantine, and the alarm told the operator that it had given one dot to two groups.

**Cause.** A salvage makes an empty stand-in for every earlier group of a run. A barred device gets no marks, and so sends them all. A server compared each with the real group that it had merged.

**Fix.** An empty group under a merged dot is no forgery: it gets a receipt, and stays out of the lane. Nor is the reverse, when a stand-in was merged and an older copy of the device brings the real group. That group stays lost.

**Cost.** None. A salvage still keeps one record for each earlier group of a run, which took 196 MiB after 500,000 groups.

**Test.** `a_salvaged_and_revoked_device_is_no_forger` and `an_older_copy_that_still_has_a_lost_group_is_no_forger`, in [the scenes](../../testing/sim/src/scenes/outboxes.rs).
