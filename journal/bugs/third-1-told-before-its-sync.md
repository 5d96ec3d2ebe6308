# third-1: a starting voter copied a proposal that its leader could still forget

**How it showed.** Found by attacking the fix of [forcing-2](forcing-2-replaced-proposal.md), and shown by a scene. A voter restarted while its leader was syncing a grant. The leader lost power, was rightly vouched for,
and committed another grant with the third voter. A force by the restarted voter kept the first. One dot then named two decisions, and the hosts dropped one.

**Cause.** A leader sent a decision only once it was synced. But it still told a starting voter its whole log, which that voter takes to be shared.
So did a leader that had been killed and had started again: what it replays is not durable until its first sync.

**Fix.** A running voter leaves out of its answer the decisions that it has proposed and not synced. Nobody can have acknowledged those, so the restart rule does not need them.
And a server answers no starting voter until its seam log has been synced once. The question is repeated.

| option | why not |
| --- | --- |
| Hold the whole answer until it is synced | A leader with a frozen disk would keep a restarted voter from electing another. |

**Cost.** When servers start together, their seams wait for one more sync, and up to 150 ms.

**Test.** The scenes `a_starting_voter_copies_no_proposal_that_its_leader_could_forget` and `a_starting_voter_copies_no_proposal_that_a_restarted_leader_could_forget`,
with the fail points `proposal-is-told-before-its-sync` and `replayed-log-is-told-before-its-sync`. The model has no unsynced writes, so it could not show this.
