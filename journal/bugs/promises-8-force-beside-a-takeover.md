# promises-8: a seam went on deciding in an epoch that a force then overruled

**How it showed.** The check from outside sold seats twice with one voter missing, while a forced charter waited in a slow lane. There were four ways:

- The survivors elected a leader just as the force was ready.
- The missing voter came back, and elected the survivor that was not forcing.
- The forcing host was no voter, and a vouch let the old voters go on.
- Both survivors were ordered to force. The charter that came first was led, and the late one won.

**Cause.** A force read the voters' logs and bound them to nothing. A first fix had it yield to an elected voter, and the forcing server withhold its own vote. That closed only the first way.

**Fix.** A force is now the first phase of Paxos. It names its epoch first. Every present voter and host syncs a [promise](../../crates/seam/src/promise.rs) before it answers: to take no more part in the old epoch, nor in any forced one that would lose to this.
It refuses a force with a lower epoch, which gives way, or asks again for a higher one. A voter that has promised answers no starting voter, so a promise that was lost with a disk frees nobody. The two special cases are gone.

A promise is never released. If the force stops half way, one of those voters finishes it by itself once *all* the voters are present, which overrules nobody. With a voter dead, the operator forces again.
A losing charter that decided nothing no longer raises the alarm.

On the way we found that a force did not wait for decisions which the logs had dropped, since some other cut had them. Over a thin link it overruled those. It now waits for them, or until its cut has all that is in reach.

| option | why not |
| --- | --- |
| Release the promise when a force is called off | If its server dies, nobody knows whether the charter is in its lane. |
| Finish a force with any majority | It could overrule a voter that is only cut off, long after any operator had looked. |

**Cost.** The formats of the seam log, of a server's report and of the two messages. A force takes one sync more, and waits for a present voter whose disk is frozen until that is stopped.
Once it has asked, it cannot be taken back: a seam that would have recovered is forced all the same, and if the force is interrupted with a voter dead, a vouch no longer helps.

**Test.** The models in `promise.rs` and `raft/model.rs`. The scenes `a_voter_that_returns_as_its_seam_is_forced_decides_nothing`, `a_force_by_a_host_that_is_no_voter_overrules_nothing`, `two_survivors_that_are_both_ordered_to_force_overrule_nothing`,
`a_promise_to_a_force_outlasts_a_power_cut`, `a_force_that_is_left_undone_is_finished_once_all_the_voters_are_there` and `a_force_waits_for_the_decisions_that_the_voters_have_dropped_from_their_logs`.
Their fail points are `only-the-forcer-promises`, `promise-spares-the-old-epoch`, `promise-spares-a-rival`, `promise-ends-with-its-start`, `force-is-left-undone` and `force-outruns-its-cut`.
The scenes in `testing/sim/src/scenes/promises.rs` have the second way with a charter that waits for over 21 s, and force, move, vouch and cut the power at random.
