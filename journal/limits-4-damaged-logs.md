# limits-4: damage in several logs went unsaid (partly fixed)

**How it showed.** Two voters with damaged seam logs answered for each other, and could have lost a decision. A seam whose last decision was bad in every lane log stayed `taking_over`, while every server said `repaired`.
Hosts that lacked such a batch stayed behind for good, with only a warning in their logs.

**Cause.** The restart rule counted only empty disks as lost. Nothing timed a takeover, or a catch-up that no peer could serve.

**Fix.**

- Two memories that have lost synced records count as two empty disks, and the seam waits for a force, which keeps whatever decisions the logs still have. A power cut that garbles two unsynced tails must not need one.
  So each record of the seam log says how much was synced before it. That alone stopped three quiet logs with one bad bit each, which used to mend each other, and an older test showed it.
  So in every lull all the memories are written again, and a quiet log loses nothing to one bad record.
- A takeover that gains no decision counts as a stall. After ten seconds, and once the cut has all that was then in reach, it logs an alarm, and its server is not repaired. (The ten seconds alone raised it on a server that was only overloaded.) A force then brings the seam back.
- Hosts that lack such a batch go on if that loses nothing. Each state notes the last batch of each lane that touched each scope, also those that it does not host, and sends that with its word that a batch is lost.
  A host keeps a scope if its checkpoint has every such batch of the lanes that it skips, and its log every other that may be in the lost batch's past: what follows would otherwise be merged before its causes.
  If just one batch is lost, that past is within what the peer's log held without it, so a site that was trading goes on too. The log's record of the skip has these grounds, and a start checks them again.
  A state knows only a lane's last such batch, which may be later than the lost one. So each batch also says, for each of its scopes, how far back the one before it is.
  Up to 16 lost batches of one lane are skipped one at a time, since their order is known. After each, the peer appends what it had stranded, and then has the past of the next. It offers a host just the next skip, with those grounds.
  A host may so pass one loss and then wait at the next, having set aside a scope for which a peer offered a copy.
  The other scopes are copied, and no longer need all to come from one peer.
- A server that can neither replay nor copy what it lacks counts `dead_ends`, which raises `ServerCannotCatchUp`.

**What is left.**

- If the batch edited a scope whose hosts all lack it, those edits are in no log and no state, and no fix is possible. We weighed an order to go on without them, and did not build it. The batch may have had a spend or a seam's decision.
  Its till would be let in with its rights unspent, or the seam would lend the units again, and the cut would have half of a group. To be safe, the order would have to freeze the stock and have every device start over, which is a restore.
  If only one server has the batch, and it is no scope's only host, the operator can empty that server instead. The batch is then a [lost cut](recovery-8-lost-cut.md), with its alarms, and the tills upload their sales again.
  That was run once on real processes, and has no test of its own.
  `a_site_goes_on_without_a_lost_batch_that_edited_it` is expected to fail.
- The hosts also wait when nothing can show that they need not: batches of two lanes are lost, or over 16 of one, and the scope was edited meanwhile, or the servers that skipped the batch have all restarted since. For the first, the order of the stranded batches would have to be
  kept outside the logs. Their order in a log's files would do only if no batch had been damaged or fetched before. That was not built. `a_busy_site_goes_on_without_lost_batches_of_two_lanes_of_another` is expected to fail.
- If no state has the batch, every host goes on, tills start over, and `LostHistory` names them. But a seam that has decided since [waits for a force](escrow-4-seam-waits-for-a-force.md).
- Damage to nothing but the last records before a crash cannot be told from a garbled tail, so two such logs still count. For the same reason a garbled tail still rules out a vouch.

**Cost.** The seam log's format, with about six bytes more in a record, and one more write and sync after each lull. Two seam logs that have really lost records now need an operator.
The formats of the state, the lane log and one message between servers change. Each step writes about 12 more bytes for each lane and scope that it has edited since this server started. A batch takes a byte or two more for each of its scopes.

**Test.** The scenes of the fail points `damaged-logs-count-as-sound`, `stuck-seam-is-repaired` and `dead-end-is-silent`, and `one_bad_bit_in_each_quiet_seam_log_stops_nothing`.
For several batches: `a_busy_site_goes_on_without_several_lost_batches_of_another` and `a_site_that_has_skipped_one_lost_batch_does_not_skip_its_own_edit_with_the_next`.
For going on: `hosts_that_lack_a_batch_which_no_log_has_catch_up`, `hosts_that_lack_a_lost_batch_copy_each_scope_from_another_peer`, and the scenes of `untouched-scope-is-stranded`, `later-edit-strands-scope` and `lost-edits-are-passed-over`.
