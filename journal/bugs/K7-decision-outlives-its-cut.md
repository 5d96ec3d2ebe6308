# K7: an intact decision waited for a cause that no log had (partly fixed)

**Found by** the reading of the known issues: it is what [escrow-4](escrow-4-seam-waits-for-a-force.md) left.

**How it showed.** Every server crashed, and one recent batch was then bad in every lane log and seam log. The seam granted nothing until it was forced, and the force put the units of its later decisions on sale again.

**Cause.** A decision was emitted only after the whole cut that it was made at, although it had used almost none of that.

**Fix.** escrow-4 gave up emitting such decisions, because "no decision records" what it has read. But each names the returns that it takes, by their dots, in order to remove them. So a leader that is stuck, with every member present, now
[emits](../../crates/seam/src/orphans.rs) each intact decision once the cut has all that it names. So does a force. The decisions come from the Raft log, or from the batches of the seams' log that the lanes' log could not take.
The first try waited for every return, and the scene stayed stuck: each sale closes its loan by a return, which was lost with that sale. A closing frees nothing, so it is not waited for.

**Not taken.** Freezing the decision's units, as a restore does. That closes loans and ends slices in every scope at once, and rests on a new incarnation. To emit the decision books the same units, and leaves nothing to release.

**What is left.** The seam still waits, and a force may still put sold units on sale, if:

- a decision took a return that is lost. The seam was meant to go on once that till had uploaded it again, but in the test the refunded seat still does not sell. One cause was that late groups leave no mark, which is mended. Another has not been found;
- the decision itself is in no log, for which escrow-4 shows that no fix exists;
- Raft has forgotten the decision, and the leader cannot read its batch. With six servers or more most batches are links of a chain, which is not read back here. And such batches are kept only until the leader restarts again.

**Tests.** `a_seam_goes_on_by_itself_although_its_own_logs_have_lost_the_batch_too` was expected to fail. It now also sells the rest and audits, and guards the fail point `orphaned-decision-is-dropped`.
`a_seam_whose_decision_took_a_lost_refund_goes_on_once_that_till_is_back` and `a_seam_whose_decision_took_a_lost_refund_goes_on_without_that_till` are expected to fail.
