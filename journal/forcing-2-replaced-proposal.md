# forcing-2: a force could give one dot to two decisions (partly fixed)

**How it showed.** A leader was cut off as it proposed a grant. The other two committed another under the same number. One of them died, the other's disk was put back to an old copy, and the seam was forced.
The force emitted the first leader's proposal. When the dead voter came back, the hosts had different rows under equal marks, and blamed a device.
It also showed with sound disks, if the missing voter was only cut off, and the cut moved to the old leader within some 20 ms of the force.

**Cause.** The fix of [promises-1](promises-1-force-forgets-a-decision.md) keeps an entry that only its author has, if two voters answer: the third may have acknowledged it. That trusts the second voter's disk, and that it will elect nobody afterwards.

**Fix.** An author that has run ever since knows whether it saw the entry committed. If not, and no later leader's entry follows it, the author's lane does not have it, so it leaves the entry out of its answer.

**What is left.** An author that has restarted does not know. Both cases above then remain. The hosts raise an alarm and agree again, but the outvoted one's decision is dropped, where an overruled one would have been merged.
Both are forces that the runbook says can sell twice.

| option | why not |
| --- | --- |
| Keep nothing that only its author has | After a power cut, the author and the dead voter may have committed it, and the dead voter may have the batch. A force with one voter stopped would then sell twice again. |
| Tell the old disk from a sound one | A voter that was merely behind answers the same, and the one that knows better is dead. |
| Have a voter that answers promise to elect nobody | That would close the second case only, and a force that is called off would have to release it. We did not build it. |

**Cost.** None.

**Test.** The scene `a_force_leaves_out_what_a_running_leader_could_not_commit`, with the fail point `force-keeps-a-failed-proposal`. `a_force_leaves_out_what_a_restarted_leader_could_not_commit` is expected to fail,
and `hosts_raise_an_alarm_and_agree_again_if_a_force_has_kept_a_replaced_proposal` shows what happens instead.
