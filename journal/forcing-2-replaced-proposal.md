# forcing-2: a force could give one dot to two decisions

**How it showed.** A leader was cut off as it proposed a grant. The other two committed another under the same number. One of them died, the other's disk was put back to an old copy, and the seam was forced.
The force emitted the first leader's proposal. When the dead voter came back, the hosts had different rows under equal marks, and blamed a device.
It also showed with sound disks, if the missing voter was only cut off, and the cut moved to the old leader within some 20 ms of the force.

**Cause.** The fix of [promises-1](promises-1-force-forgets-a-decision.md) kept an entry that only its author has, if two voters answer: the third may have acknowledged it, and have its batch. That trusts the second voter's disk,
and that it will elect nobody afterwards. A first fix had a running author leave out what it never saw committed. One that has restarted did not know.

**Fix.** Now it does. Each memory says how much of its log is *shared* with another voter: all that a follower was sent, and what a leader has seen committed. A leader emits a decision only once that note is synced, or both
followers have the entry. So a force keeps what some answer shows to be shared, and nothing else can be in any lane. The second case is also closed by the [voters' promises](promises-8-force-beside-a-takeover.md).

| option | why not |
| --- | --- |
| Keep nothing that only its author has, with no note | After a power cut, the dead voter may have the batch. A force with one voter stopped would sell twice. |
| Tell the old disk from a sound one | A voter that was merely behind answers the same. |
| Repeat the doubtful entry under the forced writer | If the original turned up, it would bring back rights that had been retired. |

**Cost.** The seam log's format. A decision waits for one more sync of its leader's seam log, unless the second follower answers sooner.

**Test.** The force in the model `raft/model.rs`, which is unsafe without either half. The scenes `a_force_leaves_out_what_a_restarted_leader_could_not_commit` and `a_force_keeps_what_a_restarted_leader_had_emitted`,
with the fail points `force-keeps-a-failed-proposal` and `emits-before-its-commit-is-noted`.
