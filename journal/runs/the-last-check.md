# A check of every promise at 149ab285

A model that wrote none of the code made this check.

**It does not pass.** Two simulated seeds failed, one of them for a lost edit. One outside run failed, and an old gate can still admit a used ticket.
Seeds were from 26907132, and disks in memory. The 32 cores were shared with the test suite: the load was 52 on average, and at most 119.

| part | result |
| --- | --- |
| the known bugs' cases | 142 of 142 |
| the cases from the field | 14 of 14 |
| attacks | 31 of 31 as they must be. `dead_lanes` and `dead_voter_and_restart` fail, as stated limits. |
| the outside check | 19 of 20 runs |
| every audit scenario, with the whole soak, ten seeds of `chaos` and a default restore | all pass |
| the simulator | 2 of 20,160 seeds failed |
| erasing after archiving | No device's or gateway's file kept the name. |

## The failures

None is fixed at this commit.

**Seed 18026907633** broke "what was saved or received is never lost". The cause was not found. The cluster was restored while the till had no receipt for that edit, and the till was then put back to an older disk three times. The edit counts because it, or a later one that depends on it, was shown or received.

**Seed 11026907585** broke "every unit is free, held or sold": a unit was never handed back. The cause was not found.

**Outside seed 26907151** broke promise 78: three seams had no leader for 30 s, because `cluster vouch` refused. The check had restarted server 2 twice within a second, and does not read that answer. Whether the refusal was right is not settled. No other promise was broken.

**A read-only device of 0.1.0 admits used and refunded codes** if it holds an archived day's list, and `set-roles` then lets it scan. A later commit makes `set-roles` refuse that.

## Two new changes

**`sold_out` amid resales (promise 46) held,** through killed, paused and cut-off leaders. Of 21,057 calls, 3,874 heard it, against 1 of 11,593 at 05bf0ab9. None did while an earlier received refund was unsold, or while a stopped till had a unit.

**Kept late grants (promises 50 and 53) held** in 44 cases, 37 with a grant seen kept, through hand-backs, closes, kills and pauses. No answer was 4 ms past its deadline. A first probe never caused a grant to be kept, and so proved nothing.

## The tests that changed

These were read against 05bf0ab9.

| test | verdict |
| --- | --- |
| `put_away`'s search | Stricter: more files, and the same 120 s. |
| the simulator's stranded batch | The same assertions. Its author can no longer change servers while the scene is set. |
| `store/limits.py` | As strict. Only `chaos` makes the skipped items, and judges them itself. |
| `revocation.rs`, changed just after this commit | The same assertions. It now ensures the split that it assumed. |
| `renewed_seals.rs` | Moved whole, with two more cases. |
| asking again for used-up rights' seals | Deleted with that mechanism. |
| credit and probation | Expectations follow the new designs. Credit's baseline is one tick later. |
| `mishaps`, `uplink`, the fuzz target `backup`, the chase | Stricter. |
| the simulator's thin links | Milder, like TCP: a hang-up ends what is queued. |
| `far-seat` | As strict, with another leader. |
