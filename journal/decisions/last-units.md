# The last units, traced one by one

**Problem.** With [the three answers](three-answers.md) and [levels](levels.md), ten whole drawn worlds on `813822c` missed `passed_over_p99_ms` in seven, and had an infinite `served_p99_ms` in eight.

**Method.** A scratch build logged every unit that was lent, freed, dealt or given back. Those logs were joined with the lab's record, so that each refund that lay over a second, and each due customer who was refused, could be put down to a cause.
The runs below are of drawn worlds cut to at most 800 devices and 55 s, with actions and stock scaled to match and no server fault unless it says so. They are one run each, on 16 cores of a busy machine, with disks in memory.
The logging costs CPU, so none is given. No run had a violation or a leaked unit.

## Why refunds lay unsold

| cause | evidence | now |
| --- | --- | --- |
| The waitlist went back to its smallest share whenever anybody bought. | A site came back with over 300 units. They sold for 4 s while grey tills turned customers away. | The shares grow until a round finds nothing to offer. That deletes a rule. |
| A pending sale held its other lines while one waited 1.5 s for a recall. | Pending sales had had 14 of a sample of 25 such units, in world 9116. | It waits as long as a customer, lets go, and tries again until the recall is over. A router forwards no more of them than there are units. |
| A till on a slow link took 1 to 6 s to sell a unit or hand it back. | 6 of that sample, judging by those times, with 8% of devices slow | A claim says whether its till's receipts are slow. For a second after units come free, such a till is refused. |

| the baseline → `813822c` → now | world 9116 | world 518169 | world 977321 |
| --- | ---: | ---: | ---: |
| `passed_over_p99_ms` | 8,720 → 2,579 → 1,367 | 1,538 → – → 634 | 3,678 → – → 435 |
| `served_p99_ms` | never → never → 282 | never → – → never | 144 → – → 119 |
| `tap_to_gate_p99_ms` | 395 → 231 → 216 | 688 → – → 215 | 143 → – → 117 |
| `due_refused` | 10.6 → 2.6 → 2.7% | 4.1 → – → **6.2%** | 1.4 → – → 0.8% |
| `due_fill` | 45 → 74 → 73% | 30 → – → 78% | 46 → – → 75% |

A dash was not run. "Now" also has the servers' real-time threads, which the other two lack. It is noisy: another run of world 9116, with one constant changed, passed refunds over for 2,163 ms.

**Letting pending sales try again uncovered the next cause.** When a site came back, hundreds of pending baskets each took whichever line was free, failed on another, and handed the unit on. So for that first second the leader
now refuses pending sales too, and the rule for slow tills moved there from the router. With a server fault, world 754338 went from 1,983 to 1,153 ms, and from 39 to 17 refunds over a second. World 931465 did not move: 1,206 and 1,230 ms.
The second runs also had other changes to the servers. In that world, customers at tills that had just come back still kept units for up to 2 s.

With that, and with [units that come to rest](levels.md#what-we-got-wrong), world 9116 had a tap to gate of 187 ms, served 211, live answer 139, passed over 1,378, a due fill of 72% and 2.7% due refused.

**What is left** is mostly beyond a seam's reach. A slow till's refund counts a second after it was made, and may arrive much later. And where an item has about one customer a second, a refund often lies for a second
with nobody asking. If two customers then come within one claim's flight, the second is refused, and the whole wait counts. World 754821 has thousands of such items. With a server killed, 41 of its 2,227 refunds were passed over for more than a second, and the p99 was 1,279 ms.
Baskets that take a unit and are then refused for another line add to that, since they keep it for a far round trip.

## Why due customers are refused

We had put it down to stranding. That is the smaller part. The lab's replay never revives an item, so a basket with a resold refund in it is not due, and takes nothing from the replay's counters. But it really takes its other lines' units.
So **every store that resells refunds runs out of the other items before the replay does**, and the customers in between are due and refused. One item of the whole world 726711 had lost 441 units that way when it ran out, with none stranded.
`due_refused_by_one_shop` now reports this floor. It replays the same requests against one shop that resells, with no distance and no faults. These figures are from a script that did the same, without the rush.

| | whole 726711 | whole 754821 | whole 279472 | 9116 | 518169 | no fault at all |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `due_refused` | 8.6% | 3.7% | 1.4% | 2.7% | 6.2% | 2.3% |
| by one shop | 2.6% | 1.4% | 0.5% | 1.7% | 4.1% | 1.3% |

Such a customer makes `served_p99_ms` infinite if any unit was unsold throughout the refusal, and just after an item ends there nearly always is one. In world 518169, the units behind 339 such refusals were:

| on their way to an earlier customer, who bought them | free, but the news or the offer was on its way | refunded, and not yet free | with a basket that was refused | anywhere else |
| ---: | ---: | ---: | ---: | ---: |
| 46% | 31% | 10% | 10% | 3% |

So `served_p99_ms` stays infinite where many best-sellers run out under baskets and refunds. It was in the run with no fault, where 0.7 to 1.7% of each site's customers were refused so, and tap to gate was 210 ms.
We see two ways to make it finite, and want neither: refuse more customers offline, which leaves units over, or keep a refused customer waiting until the last unit's sale is confirmed.
The baseline did both, had answers of 400 to 600 ms, and was infinite in these worlds all the same.

## What was tried against it, and lost

These were settings of the scratch build, and were not committed.

| | world | `due_fill` | `due_refused` | other |
| --- | --- | ---: | ---: | --- |
| **Keep more back near the end.** Tills share only *T* / (*T* + 30 s) of an item that will last *T*, and the keeper holds more too. | 9129 | 73 → 55% | 8.4 → 5.6% | served still infinite |
| The same with 10 s | 9116 | 74 → 61% | 2.6 → 2.3% | far claims 16 → 21% of sales |
| **A dead band.** Top up at half the target. Unless the reserve is nearly gone, trim only those who are over their target at three times the level. Sites report half as often, and the keeper holds a little more. | 9116 | 74 → 62% | 2.6 → 2.8% | half the top-ups and a third of the hand-backs of the run above |
| **Gather at 4 s from the end,** and not 2 | 9116 | 73 → 72% | 2.7 → 2.8% | no fewer units on tills at the end |

Each gives up far more fill than it gains. Fill depends on who has at least one unit, so it suffers from any unevenness. The sharing rule is unchanged.

## The thresholds, looked at again

- `recall_wait` now bounds every sale's wait for a device, pending or not. `recall_timeout` is only how long a recall lasts.
- Woken tills cost fewer baskets than we thought. A till that sells an item twice a minute has it back on its shelf after the app's own 10 s, long before its next customer. So the waitlist's growth and `offer_interval` stay (reasoned).
- The leader's credit for far routers stays. Without it, each refund in a rush would send one customer from every router across the backbone, which in a small rush is over 1% of the losers (reasoned).

## What it still costs

With 2.5% of devices on slow links and 2.5% asleep, the others' tap-to-gate p99 was 209 ms, against 210 with none. But **13% fewer sales were confirmed**. A sleeping till has a unit of most best-sellers,
so those are "none now" and never "sold out". The lab's tills then keep them in their assortments, and each customer who asks for one loses a whole basket. World 518169 confirmed 12% fewer than the baseline for the same reason.

On `flash.toml` cut to 1,000 devices and 15,000 requests a second, winners waited 267 ms and losers 33, and no refusal was false. **The rise in others' p99 was 61 ms, against 25.** It came from the first half second, in which all 3,000 seats sold.
Tills then took up to 153 ms to answer from rights that they held, which involves no server. So we infer that the lab's devices were short of CPU.
