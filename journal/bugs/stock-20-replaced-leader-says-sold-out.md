# stock-20: a replaced leader, or a router that was behind, said "sold out" after a restock

**How it showed.** Found by reading, and shown by a unit test. A seam's leader was cut off and replaced, and its successor added stock to a sold-out item. Until the old leader noticed, it and the routers that still heard it
told waiting customers `sold_out`. So did a router whose link delivered the leader's messages late.

**Cause.** "Sold out" and "seat taken" came from the leader's books or a router's copy of them, with no round trip to the other voters. [stock-5](stock-5-stale-sold-out.md) had a lease for routers, but no lease can bind a leader that is paused.

**Fix.** Raft's read index, in two steps.

- The leader holds such an answer until a majority of the voters, [asked afterwards](../../crates/seam/src/lead_checks.rs), knew of no later term. It also waits for any change to stock that is not yet committed, since a withdrawal can be lost.
- A router [keeps](../../crates/seam/src/router/unchecked.rs) the claims that its cache calls sold, and sends the leader a check, at most every 20 ms. The leader answers that in the same way, behind its updates. One check serves every claim
  that came before it was sent. If the cache changes its mind or falls into doubt meanwhile, the claim is judged anew, and may be granted.

If nobody can vouch, the customer hears `none_now` or `unavailable`. A pending sale that uses the kept proof of an earlier try now waits for a check too before it is declined as sold.
"No such item" and "no such seat" already waited for a commit, and no router says them from its cache. The lease is gone.

**Cost.** "Sold out" and "seat taken" now take a round trip from the router to the leader and one among the voters, and up to 20 ms more, where a router's took none. Nothing is written to a disk for it.
A seam gets at most 50 checks a second from each router, whatever the crowd. A router that is cut off, or a seam with no majority, says neither. A restock is no longer answered 2 s late. Servers have four new messages.
So a loser of a flash sale at a far site can miss the target of 100 ms. That was not measured.

**Test.** In `seam/src/tests/final_answers.rs`: `a_leader_that_can_commit_nothing_tells_no_customer_sold_out` and the five after it. The scenes in `restocks.rs`, with the fail points `replaced-leader-says-sold-out` and `router-says-sold-out-unchecked`.
The simulator's oracle used to ask only that an item might have been sold out at some time. Now it fails a refusal if a unit was unsold throughout the call. Added stock counts from when its operator was answered, and a refund
from when any server's books showed it free. A unit that a site lent from its slice counts once the item's own books show it free. Neither counts once a run has cut off the voters that it will force.

**What was left.** If a seam is forced while a majority of its old voters still run behind a partition, they vouch for each other. They go on saying "sold out" after the forced seam has added stock, until they hear of it.
The runbook and the command say to stop them first, and why.

No system could let them tell. No message crosses the partition, so they see exactly what they would if all the others were dead, and must answer alike: `two_voters_say_sold_out_although_all_other_servers_are_dead`.
Nor can the force wait for them, since it exists for voters that are dead. A lease would end in both cases too. All that a system can do is to say "sold out" in neither case. That is possible, so this is no law.

**The attempt.** We built that: "sold out" needed every voter's check, and became `none_now` if only a majority had answered within 500 ms. It mended the first scene, and broke none of the simulator's older ones. It was not kept:

- It did not mend the second. Any majority of the members can force the root, with none of its voters among them.
- With one voter merely dead, every customer heard `none_now` of an item that was all sold. So an everyday fault would lose the answer, for the sake of a force that was made against its instructions.
- A pending sale is declined for good by either word.

A whole fix must ask some server of every set that could force: half of all members for the root, and every host for another scope. Each that backs a force must also remember it, as voters do. That has not been built.

**The ending.** It is now a stated limit. It needs `force-seam --accept-selling-twice`, given while the old voters still run, and the command's refusal and its help both say that the flag accepts these refusals.
The same force can already sell a unit twice, which is worse. `the_old_voters_of_a_forced_seam_say_sold_out_while_they_are_cut_off` and `all_three_old_voters_say_sold_out_if_the_root_is_forced_without_them` pin it.
