# A decision follows its causes to each voter

**The problem.** A decision is safe on two *voters*, and the cut that it was made at on any two *servers*. Those need have only the leader in common. So a committed decision could be of no use to the voters that were left: see [ledger-6](../bugs/ledger-6-lost-region-stops-a-seam.md) and [ledger-7](../bugs/ledger-7-force-drops-a-decision.md).

**The choice.** A voter holds a leader's entries back until its own lanes' log has synced their causes. It holds a snapshot back until its cut has the decisions that it skips, and drops entries by its own cut alone. A starting voter waits likewise before it adopts another's log.
To Raft that is a slow network, so its safety argument stands. No message or file changes, and a voter of an older release merely lacks the rule.

**Options that lost.** All were only reasoned about.

- *Have the force refuse.* The seam would stay down until the region is back, which is what a force is for.
- *Wait for the voter's cut, not its log.* Each decision would cost every voter a batch of its own, and that batch's acknowledgement. The heir has mostly synced the causes already, since it is the neighbour that made them safe.
- *Send the causes with the entry.* They are the whole backlog of all lanes.
- *Always emit without the causes.* A resale could show before its refund. That is kept for [damage](../bugs/K7-decision-outlives-its-cut.md), where there is no better way.

**Cost.** A seam decides no faster than its leader's batches reach a second voter. While the uplink of the leader's region is three seconds behind, so is every grant of a seam that spans regions. The log also wakes the store after each of its syncs.

**An edge.** A voter that is still copying the scope cannot tell what its cut has, and takes snapshots at once. It has lost a disk, so to lose the leader's region then is a second fault. If it is elected, it may wait. A force takes the skipped decisions from the other voter's log.
