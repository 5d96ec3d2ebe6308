# Three answers, given at once

**Problem.** Where stock was scarce, a sale's longest leg was the wait for rights. On a cut of drawn world 3, 23% of sales took over 250 ms for that reason. A customer could wait 1.5 s for a
silent holder, and a second at its own server to learn whether the [last units](selling-out.md) would be sold. No claim carried a deadline. A basket with a hopeless line still claimed its other lines.
And a till that was told "held by others" was never told when to ask again, so refunds lay unsold for seconds.

## What was built

| before | now |
| --- | --- |
| "Sold out" after a wait for the last units' sales | "None now" at once, and "sold out" only when every loan is closed |
| A desk's belief: its cut, a hint with two ages, and fresh returns | The leader pushes numbered updates to the routers that it has refused |
| Parked claims, and a far crowd that yields, with four constants | No claim waits at a router. The leader gives credit for the last few units. |
| A slice that is silent for 0.6 s passes a claim on | Only one that refuses, or has no leader, does |
| Each line alone | A basket is refused whole, or its doubtful lines go first |
| Nothing | A waitlist, which wakes a growing share of the refused tills |

A router's own cut no longer refuses anything. That also lets a router serve a scope that its server does not host.

## How the figures were taken

`seamline-lab run` on 16 cores of a shared machine, with disks in memory, on worlds cut down to 400 devices. One run each. **Every run's `server_starved_share` was over 0.05, so none counts as a pass,** and
it is given beside each. "Before" is `04e259e`. "After" is `432edd4` with [levels](levels.md) (`020a753`) and the waitlist's shares, so it shows both changes. "No wait" is the same binary with `recall_wait_ms = 0`.

| | starved | live answer, p99 | tap to gate, p99 | served, p99 | passed over, p99 | idle refusals | due refused |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| *drawn world 106:* before | 0.14 | 76 ms | 144 ms | 202 ms | 2,572 ms | 0.02% | 0.33% |
| after | 0.09 | 62 | 124 | 124 | 399 | 0 | 0.50% |
| no wait | 0.10 | 62 | 125 | 125 | 712 | 0 | 0.28% |
| *best-sellers run out:* after | 0.10 | 134 | 194 | 206 | 431 | 0 | 0.84% |
| *and 5% of devices are slow or paused:* before | 0.10 | 271 | 265 | infinite | 1,277 | 0.03% | 1.60% |
| after | 0.10 | 137 | 200 | infinite | 692 | 0 | 1.59% |
| no wait | 0.10 | 212 | 275 | infinite | 1,221 | 0.02% | 1.58% |
| *drawn world 3:* before | 0.13 | 751 | 870 | infinite | 2,128 | 0.04% | 3.3% |
| without levels | 0.29 | 1,147 | 2,561 | infinite | 1,401 | 0.12% | 4.1% |
| without levels, no wait | 0.18 | 185 | 549 | infinite | 1,277 | 0.41% | 5.6% |
| after | 0.44 | 1,348 | 2,179 | infinite | 2,358 | 0 | 6.2% |
| no wait | 0.45 | 1,766 | 3,333 | infinite | 1,905 | 0 | 5.8% |

On `flash.toml` cut to 600 devices and 10,000 requests a second (starved 0.08 and 0.09), every seat sold and no refusal was false, before and after. Winners' p99 was 198 ms before and 404 after, losers' 33 and 41,
and the rise in other sales' p99 31 and 72 ms, against a limit of 25. The p99 of a claim at the root was one crossing of the backbone longer, 209 ms against 128, so we suspect where its leader was elected.

Slow holders raised the others' tap-to-gate p99 by 6 ms. `served_p99_ms` is infinite with them, before and after: over 1% of one site's due customers were refused. The runs of world 3 were too starved to compare.

## Whether a customer waits for a recall at all

1. *Never.* The recall goes on behind the refusal, and the till is told to offer the item again.
2. *For one round trip to a prompt holder,* 200 ms counted from the recall.

Without levels, not waiting refused 1.5 points more of world 3's due customers, and answered sooner. With levels, which take units back ahead of need, the two refuse the same share, and the wait does not show in the p99.
The slower "no wait" run above had 670 sales of the root's items at 200 to 260 ms, against one. We infer that the root's leader was elected in the far region, since not waiting cannot slow a grant.

**Choice: 2.** The lab cannot tell them apart, but each of its lines is for one unit. A real order for five, when the seam has three free and twenty lie on tills, is served only by waiting. Option 1 remains as a setting.

## What we got wrong

- **One wait for every kind of holder.** With 200 ms for sites as well, the simulator failed 31 seeds of 150: a customer could not buy all that was free, since the sites' replies came later. Sites are servers, and reply
  without waiting for any device. So a customer who asks as a gathering begins now sees it out. If a site's seam is down, those few wait 1.5 s.
- **Waking four tills a server, and four times as many each round.** On a small fleet that woke nearly all before the first buyer could arrive: 8,169 offers in a run with 931 refunds among refusals. A share of the list bounds the time at any size.
- **Numbering a leader's updates from zero in each term.** The simulator's new rule, that what is free is offered again, found a till that stayed grey. A voter can begin to lead twice in one term, and routers
  then dropped all its updates as old. Reading that code also showed that a watch could end although the update that answered it had been dropped.

## What it costs

**A till that is woken in vain refuses a customer, and that loses the whole basket.** With slow holders, 3,208 offers were made, 3,924 sales were refused as "none now" against 2,809 before, and 12,823 were confirmed against 13,735.
A best-seller with units on an absent device is never sold out, so tills keep it, and each refund invites some of them. To resell within a second, 99 times in 100, about ten customers a second must be asking (reasoned), and all but one are refused.
Telling woken tills that the unit has gone would spare those customers. The lab's tills have no such event, so it was not built.

## A pending sale that was declined for its own seat

Once devices followed their seam's leader, a process test failed in half of its runs. A leader that had lost its quorum granted a sale's first claim, and could not commit that. The sale became pending and claimed again,
and the same leader said "none now" at once, since the seat was on loan. That refusal ended the sale. Now a pending sale's refusal waits for the decisions that it rests on, and a claim that only its own till's earlier loans block is told to try again.

Reading found one more way: a router that already knew the item to be short refused such a claim from its cache. Routers now leave a pending sale's "none now" to the leader, where such claims wait behind live ones.
By reading, one case stays: the earlier loan is of a site's slice, and the item's own seam, which cannot see it, has nothing else. That sale is declined, which breaks no promise.
