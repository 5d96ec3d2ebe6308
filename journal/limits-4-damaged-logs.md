# limits-4: damage in several logs went unsaid

**How it showed.** Two voters with damaged seam logs answered for each other, and could have lost a decision. A seam whose last decision was bad in every lane log stayed `taking_over`, while every server said `repaired`.
Hosts that lacked such a batch stayed behind for good, with only a warning in their logs.

**Cause.** The restart rule counted only empty disks as lost. Nothing timed a takeover, or a catch-up that no peer could serve.

**Fix.**

- Two memories that have lost synced records count as two empty disks, and the seam waits for a force, which keeps whatever decisions the logs still have. A power cut that garbles two unsynced tails must not need one.
  So each record of the seam log says how much was synced before it. That alone stopped three quiet logs with one bad bit each, which used to mend each other, and an older test showed it.
  So in every lull all the memories are written again, and a quiet log loses nothing to one bad record.
- A takeover that gains no decision counts as a stall. After ten seconds, and once the cut has all that was then in reach, it logs an alarm, and its server is not repaired. (The ten seconds alone raised it on a server that was only overloaded.) A force then brings the seam back.
- A server that can neither replay nor copy what it lacks counts `dead_ends`, which raises `ServerCannotCatchUp`.

**What is left.**

- Those hosts never catch up. The batch's edits to their scope are in no log and no state, so nothing can mend that but a restore. They could go on if something proved that the batch had left their scope alone: [that was weighed](damaged-logs.md#a-batch-in-one-state), and not built.
  `hosts_that_lack_a_batch_which_no_log_has_catch_up` is expected to fail.
- Damage to nothing but the last records before a crash cannot be told from a garbled tail, so two such logs still count. For the same reason a garbled tail still rules out a vouch.

**Cost.** The seam log's format, with about six bytes more in a record, and one more write and sync after each lull. Two seam logs that have really lost records now need an operator.

**Test.** The scenes of the fail points `damaged-logs-count-as-sound`, `stuck-seam-is-repaired` and `dead-end-is-silent`, and `one_bad_bit_in_each_quiet_seam_log_stops_nothing`.
