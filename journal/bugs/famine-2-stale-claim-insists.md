# famine-2: a pending sale repeats a claim whose refusal can never be final

**Open.** It is a delay in the product. Nothing is lost, and no answer is wrong.

**Found by** the simulator, seed 940901864: "device 4 gets nothing done in a famine".

**How it showed.** One sale was still pending at the limit of 180 s. With the limit lifted it is declined 4 s later.

| at | the till |
| --- | --- |
| 108 s | begins a turn of 80 s in which the sale insists, with claim 201 |
| 112 s | has another sale's unit of that item to hand back |
| 122 s | sees a cut cover that hand-back |
| 122 to 187 s | hears `none_now` for claim 201 again and again, and discounts each |
| 188 to 202 s | makes three new claims. The first two are refused only after their turns have ended, and the third declines the sale |

**Cause.** `Returns::may_explain` discounts every refusal of a claim that is older than the cut which covers a hand-back of its item, since it cannot tell which copy was answered. Only a new claim can decline the sale.
[An earlier fix](famine-pending-sales-in-a-circle.md) therefore ends the turn at such a refusal, but not if the sale insists. Then `Till::refusal_discounted` sends the same claim until the turn is over, which takes up to 80 s where grants are slow.
A probe showed that from 122 s on, that hand-back was the only ground for discounting.

That wait does not count as a slow grant, so what was known of slow grants faded meanwhile. The next turns lasted only 5 s.

**Since when.** These rules are the same at `ad5d1d44`, and an insisting sale repeated such a claim before that fix too. The seed passes on two earlier builds, whose runs differ.

**Attempts.** Both changed only what happens to claim 201, as a trial.

| its turn ends | result |
| --- | --- |
| at 112 s, its first discounted refusal | The next claim is also older than the cut, and is repeated in the same way. |
| at 122 s, once the hand-back is covered | No claim is repeated so. But the till then loses its connection and hears `unavailable` for about a minute, so this run does not show what a fix would gain. |

No general fix was tried. A sale insists so as to keep its other lines through a recall, and ending its turn would give those up. The likely fix is to replace the claim within the turn, once a cut covers the hand-back. That must allow for a late grant to the old claim, and for the role's limit, which counts both.

**Test.** `a_pending_sale_does_not_repeat_a_claim_that_its_own_hand_back_has_outdated`, in `crates/device/tests/scripted/own_units.rs`, is expected to fail. It was first that seed, which passed with no fix once other changes had altered its run.
