# limits-4: damage in several logs went unsaid

**How it showed.** Two voters with damaged seam logs answered for each other, and could have lost a decision. A seam whose last decision was bad in every lane log stayed `taking_over`, while every server said `repaired`.
Hosts that lacked such a batch stayed behind for good, with only a warning in their logs.

**Cause.** The restart rule counted only empty disks as lost. Nothing timed a takeover, or a catch-up that no peer could serve.

**Fix.**

- Two memories that have lost synced records count as two empty disks, and the seam waits for a force, which keeps whatever decisions the logs still have. A power cut that garbles two unsynced tails must not need one.
  So each record of the seam log says how much was synced before it. That alone stopped three quiet logs with one bad bit each, which used to mend each other, and an older test showed it.
  So in every lull all the memories are written again, and a quiet log loses nothing to one bad record.
- A takeover that gains no decision counts as a stall. After ten seconds, and once the cut has all that was then in reach, it logs an alarm, and its server is not repaired. (The ten seconds alone raised it on a server that was only overloaded.) A force then brings the seam back.
- **A state keeps every batch that it has merged, until the floor has passed it.** Each step's write has a [copy](../../crates/store/src/state/copies.rs) of the step's batches, for hosted scopes and others alike.
  A log that is short of its state [takes them back](../../crates/log/src/refill.rs), and peers pull them as usual. A state whose copy is damaged is set aside like any damaged state, and so no longer includes the batch.
  So a batch is either in no state, which is a [lost cut](recovery-8-lost-cut.md) whose tills upload their edits again, or it reaches every server. Below the floor, two hosts of every scope have it.
- A server that can neither replay nor copy what it lacks counts `dead_ends`, which raises `ServerCannotCatchUp`.

**What we had before.** Hosts went on *without* a lost batch, if a peer could show that it had left their scope alone. Each state noted the last batch of each lane that touched each scope, each batch said how far back the one before was,
and up to 16 losses of one lane were skipped one at a time. The hosts still waited for an operator if batches of two lanes were lost, or more of one, or if the servers that had skipped them had restarted.
And if the batch had edited their scope, those edits were gone, and this file said that no fix was possible. That was true of the bytes that we kept, and not of those that we could keep. All of that is removed, as is the storing of the tail ahead of a quiet server's steps.

**Limits.**

- If no state has the batch, and a seam has decided since, its voters [give it back](escrow-4-seam-waits-for-a-force.md). If their logs have lost it too, that seam waits for a force.
- Damage to nothing but the last records before a crash cannot be told from a garbled tail, so two such seam logs still count. For the same reason a garbled tail still rules out a vouch.

**Cost.** The seam log's format, with about six bytes more in a record, and one more write and sync after each lull. Two seam logs that have really lost records now need an operator.
Every server writes each batch, compressed as it is, to its state as well as its log, and deletes it about two checkpoints later. While the floor is held back, the state grows as fast as the log, so [limits-7](limits-7-overlong-log.md) fills a disk twice as fast. That room was at first [not freed](kept-1-copies-keep-their-room.md) afterwards.
The formats of the state, the lane log and one message between servers change.
With [escrow-4](escrow-4-seam-waits-for-a-force.md), a sale took 1,846 and 1,428 µs of the servers' CPU where it had taken 1,521 and 1,288, on two seeds of `smoke` with 700 actions a second and no faults.
The servers were starved and their disks were in memory, so that is only a rough figure. The extra writes have not been timed on a real disk, or at `peak`. In a soak of five minutes, neither the state nor the seams' log kept growing.

**Test.** The scenes of the fail points `damaged-logs-count-as-sound`, `stuck-seam-is-repaired` and `dead-end-is-silent`, and `one_bad_bit_in_each_quiet_seam_log_stops_nothing`.
For the copies: all of `lost_batches.rs`, such as `a_site_gets_a_lost_batch_that_edited_it`, `a_busy_site_gets_lost_batches_of_two_lanes_of_another` and `a_site_gets_forty_lost_batches_although_all_servers_restart_meanwhile`,
and the scenes of `state-keeps-no-batches` and `copies-go-before-the-floor`. The first two were expected failures. The scenes that required hosts to stop short of a lost edit now require that they have it.
Two scenes about servers that no peer can help now erase the states' copies too, or there would be help.

**Since format 34,** in a cluster of six or more, only a batch's [own site](../decisions/bytes-follow-the-sale.md#the-second-copy) keeps its copy.
