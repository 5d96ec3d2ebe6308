# forcing-2: a force could give one dot to two decisions (partly fixed)

**How it showed.** A leader was cut off as it proposed a grant. The other two committed another under the same number. One of them died, the other's disk was put back to an old copy, and the seam was forced.
The force emitted the first leader's proposal. When the dead voter came back, the hosts had different rows under equal marks, and blamed a device.
It also showed with sound disks, if the missing voter was only cut off, and the cut moved to the old leader within some 20 ms of the force.

**Cause.** The fix of [promises-1](promises-1-force-forgets-a-decision.md) kept an entry that only its author has, if two voters answer: the third may have acknowledged it, and have its batch. That trusts the second voter's disk,
and that it will elect nobody afterwards. A first fix had a running author leave out what it never saw committed. One that has restarted did not know.

**Fix.** Now it does. Each memory says how much of its log is *shared* with another voter: all that a follower was sent, and what a leader has seen committed. A leader emits a decision only once that note is synced, or both
followers have the entry. So a force keeps what some answer shows to be shared, and nothing else can be in any lane. The second case is also closed by the [voters' promises](promises-8-force-beside-a-takeover.md).

That needs a shared entry to be one that nothing can replace. The model found one that could be: a starting voter copied an entry of an earlier term, as in figure 8 of the Raft paper. So an entry counts only if it came in its own term,
or another memory shows it as shared. A starting voter also waits for a leader of an earlier term to step down, and tells it to, since that could still count an acknowledgement which the voter has forgotten.

**What is left.** A leader sends an entry while it writes its own copy. It may lose power just then, be vouched for while the one follower that got the entry is away, and commit another with the third voter.
If that follower then forces the seam with no sound disk of the others in reach, it keeps the lost entry. It must: with the leader dead and the third disk emptied, an entry that was emitted looks just the same.
The hosts raise an alarm and agree again, but one of the two decisions is dropped. The runbook says that such a force can sell twice. The model shows the same for a leader that loses its disk while its entry is in the network, and another disk that goes back later.

We built the fix, a leader that sends only what it has synced, and the scene passed. But every decision then takes two syncs in a row, and `a_pending_sale_is_settled_although_a_grant_takes_longer_than_its_turn` failed at 10 of its 12 settings.
We undid it, and left that test's limit alone. Having the follower sync the commit before anything is emitted would cost the same two syncs.

| option | why not |
| --- | --- |
| Keep nothing that only its author has, with no note | After a power cut, the dead voter may have the batch. A force with one voter stopped would sell twice. |
| Tell the old disk from a sound one | A voter that was merely behind answers the same. |
| Repeat the doubtful entry under the forced writer | If the original turned up, it would bring back rights that had been retired. |

**Cost.** The seam log's format. A decision waits for one more sync of its leader's seam log, unless the second follower answers sooner. The published times of claims were measured before this.

**Test.** The force in the model `raft/model.rs`, which is unsafe without either half. The scenes `a_force_leaves_out_what_a_restarted_leader_could_not_commit` and `a_force_keeps_what_a_restarted_leader_had_emitted`,
with the fail points `force-keeps-a-failed-proposal` and `emits-before-its-commit-is-noted`. And the scene of `outdated-leader-is-not-told`.
`a_force_leaves_out_a_proposal_that_its_author_has_forgotten` and `a_force_gives_no_dot_to_two_decisions_although_a_leader_has_forgotten_one` are expected to fail, and `hosts_raise_an_alarm_and_agree_again_if_a_force_has_kept_a_replaced_proposal` shows what happens instead.
