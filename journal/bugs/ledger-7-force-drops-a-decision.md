# ledger-7: a force with one voter missing sold a seat twice

**Found by** the test pass on clients' records.

**How it showed.** The root had a voter in each of three regions. The leader's region sold 14C while its uplink was seconds behind, and lost power. The seam [stalled](ledger-6-lost-region-stops-a-seam.md), and was forced. 14C then sold again.

**Cause.** Raft's entry had overtaken the batches that its decision was made after. Those were safe, since a neighbour of the leader had them. The other voters had also dropped the entry, on the leader's word that its cut had it. The force went on without it.

**Fix.** [A voter takes a decision only once its own disk has the causes](../decisions/decisions-follow-their-causes.md), and forgets it only once its own server has it. That holds for entries, for snapshots, and for the log that a starting voter copies.
A force also takes the decisions that the most recent log has dropped from any other log that still has them. It waits for news of their causes, and failing that [keeps them without](K7-decision-outlives-its-cut.md).

**Tests.** The scenes in `lost_regions.rs`. With neither rule, a force sold a unit twice there. `what_the_most_recent_log_has_dropped_is_taken_from_another`.

**What the simulator no longer sees.** A new leader now has a decision's causes in its log, so 890 seeds no longer caught the fail point `decision-before-its-causes`. Nor did an assertion of its rule, in 75 seeds of five themes. The fail point was removed, and the rule stays. It needs a scene in which a voter takes over with a backlog that it has yet to merge.
