# forcing-2: a force could give one dot to two decisions

**How it showed.** A leader was cut off as it proposed a grant. The other two committed another under the same number. One of them died, the other's disk was put back to an old copy, and the seam was forced.
The force emitted the first leader's proposal. When the dead voter came back, the hosts had different rows under equal marks, and blamed a device.
It also showed with sound disks, if the missing voter was only cut off, and the cut moved to the old leader within some 20 ms of the force.

**Cause.** The fix of [promises-1](promises-1-force-forgets-a-decision.md) kept an entry that only its author has, if two voters answer: the third may have acknowledged it, and have its batch. That trusts the second voter's disk,
and that it will elect nobody afterwards. A first fix had a running author leave out what it never saw committed. One that has restarted did not know.

**Fix.** Now it does. Each memory says how much of its log is *shared* with another voter: all that a follower was sent, and what a leader has seen committed. A leader emits a decision only once that note is synced, or both
followers have the entry. So a force keeps what some answer shows to be shared, and nothing else can be in any lane. The second case is also closed by the [voters' promises](promises-8-force-beside-a-takeover.md).

That needs a shared entry to be one that nothing can replace. The model found one that could be: a starting voter copied an entry of an earlier term, as in figure 8 of the Raft paper. So an entry counts only if it came in its own term,
or another memory shows it as shared. A starting voter also waits for a leader of an earlier term to step down, and tells it to, since that could still count an acknowledgement which the voter has forgotten.

And a leader sends a decision only once it has synced it. It could otherwise lose power, be vouched for while the one follower that got the entry was away, and commit another with the third voter.
A force by that follower alone would keep the lost entry. It must: with the leader dead and the third disk emptied, an entry that was emitted looks just the same.

That was built once before and undone, since `a_pending_sale_is_settled_although_a_grant_takes_longer_than_its_turn` then failed. The till was at fault: a grant that came between two of a sale's turns was handed back and claimed again,
which took two more decisions. Now it ends that sale's pause, and serves it. The test has its old limit.

The model showed the same for a leader that loses its *disk*, if its entry stays in the network until the leader has started again and been answered. So a voter now takes no entries from an earlier start of one that it has heard from.
Starts are random, so a late question cannot be told from a new one. Instead each voter gives each other a *pass*, and changes it whenever it hears from another start than the last (`raft/passes.rs`). Entries must come with the
current pass, which a start that has ended cannot learn. The running one learns it from the next answer to a heartbeat, so a late message costs no more than a lost one.

There were two more ways for such an entry to arrive. A starting voter could have it in the old start's answer, so it now drops that answer and asks again. The model shows that, now that it also judges a force by each voter alone.
And a voter could take the entry and the question in one turn, and answer from before the entry. So a running voter answers after it has written what it was sent. That one was found by reading, and has no test of its own.

**What it cannot cover.** An operator who vouches for an old disk, or two disks lost at once. Those are beyond the [restart rule](../decisions/restart-rule.md), with or without a force. The hosts then raise an alarm and agree again, and one of the two decisions is dropped. The seam has [forked](fork-1-two-decisions-with-one-number.md), so the cluster stops until it is restored.

| option | why not |
| --- | --- |
| Keep nothing that only its author has, with no note | After a power cut, the dead voter may have the batch. A force with one voter stopped would sell twice. |
| Tell the old disk from a sound one | A voter that was merely behind answers the same. |
| Send at once, and have a lone follower keep only what it knows to be committed | With two voters dead, their last grants would be overruled. That is far likelier. |
| Raise the term whenever a voter starts | Each restart of a follower would unseat the leader. |
| Repeat the doubtful entry under the forced writer | If the original turned up, it would bring back rights that had been retired. |

**Cost.** The seam log's format. A decision takes three syncs in a row where it took one: the leader's, a follower's, and the leader's note, unless the second follower answers sooner.
With syncs of seconds, the simulator's tills take about a quarter longer to settle their pending sales than with the note alone. The published times of claims were measured before this.
The passes add about 20 bytes to each message between voters. A starting voter that sees another restart must ask it again, and waits for it if it then dies.

**Test.** The force in the model `raft/model.rs`, which is unsafe without either half. The scenes `a_force_leaves_out_what_a_restarted_leader_could_not_commit` and `a_force_keeps_what_a_restarted_leader_had_emitted`,
with the fail points `force-keeps-a-failed-proposal` and `emits-before-its-commit-is-noted`. And the scene of `outdated-leader-is-not-told`.
`a_force_leaves_out_a_proposal_that_its_author_has_forgotten`, with `proposal-is-sent-before-its-sync`. And the scene of `late-grant-goes-back`.
For a lost disk, the model's `a_force_gives_no_dot_to_two_decisions_although_a_leader_has_forgotten_one`, the test in `raft/passes.rs`, and the scenes of `entry-outlives-its-start` and `answer-outlives-its-start`.
`hosts_raise_an_alarm_stop_and_agree_again_if_a_force_has_kept_a_replaced_proposal` shows what follows a false vouch.
