# promises-1: a force with one voter missing sold units twice

**How it showed.** A leader committed a top-up, wrote it to its own lane, and died before that batch left it. Another voter restarted, and the operator forced the seam. The forced seam granted
the same units. When the old leader booted, its batch spread: 43 sales of a stock of 40. The runbook said that such a force loses nothing.

**Cause.** A force began from the cut alone. On the survivors, the decision was only in a Raft log.

**Fix.** The server that forces asks every voter that is present for its log, emits the decisions that its cut lacks under their own dots, and writes the charter once the cut has them.
An entry that lost its place in Raft must not be emitted, so it takes those that a voter has from another voter, and those that only their author has if the voters that answered meet every majority.
That also keeps what the survivor has when the second voter's disk is empty, or two are dead. If the last decision is a handover, the force goes on to the next epoch, unless that finds a leader.

| option | why not |
| --- | --- |
| Refuse the force, and name `vouch` | Nobody can vouch for an emptied or damaged disk, which is when a force is needed. |
| Let the survivors elect a leader in the old epoch first | The same disks would then vote, and their leader could give a sequence number a second decision. |
| Repeat the decisions under the forced writer | When the originals turned up, they would bring back rights that had been retired. |

**What it cannot keep.** A decision that only the dead leader and a lost disk had. That is two voters gone, and the runbook now says so. At first it also [kept too much](forcing-2-replaced-proposal.md).

**Cost.** Two new messages between servers, and a round trip more for a force. A force now waits for every voter that is present to answer, and lapses 30 s after it was last ordered.

**Test.** The scene `a_force_keeps_a_decision_that_only_a_dead_leader_has_emitted`, with the fail point `force-forgets-the-logs`, `a_force_goes_on_through_a_handover_that_it_has_kept`, and the tests in `crates/seam/src/legacy.rs`.
