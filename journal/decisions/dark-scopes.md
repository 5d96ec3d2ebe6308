# No customer waits for a region that is down

## The problem

One run of `region-down.toml`, with seed 5663593, had a p99 of 97 s in the other regions. A copy with 240 devices, half the rate and an outage of 30 s showed it again, at 33 s. Another seed did not show it at all.

In that world the best-seller is the tour's, and is in half of all baskets. The dead region kept it. The sites sold their slices within three seconds, since the item was nearly gone. From then on each such sale heard `unavailable`, and so was saved as pending: 15,184 of them. About a thousand units were left, so a few were confirmed after the return, which made the p99. The rest were declined. No till took the item off its shelf, since `unavailable` is no shortage.

## Options

| option | result |
| --- | --- |
| Spread a stock scope's voters over regions | Every far claim would cross the backbone twice, in good times too. [Stock scopes](stock-scopes.md) exist to avoid that. |
| Deal everything, and keep no reserve | Seats cannot be dealt, and an item's last units must be in one place to sell out. |
| `none_now` whenever a seam is out of reach | A site with no uplink would lose its pending sales of the tour's items. An unlisted item with no limit would be refused. |
| `none_now` for a stock scope's item, at a server that hears most members and none of its voters | Chosen. Such an item has a listing, so it has a limit. |

The answer is true, and final. The till stops offering the item, and is told when its site has a refund or the keeper is back. The cost is that such a sale is refused although an app would have let it wait.

## What each step gained

| | other regions' p99 |
| --- | ---: |
| the small copy, before | 33 s |
| `none_now` once the site has no unit, free or on another till | 30 s |
| `none_now` once the site has no free unit | 189 ms |
| the whole workload with that, seeds 48840041 and 48840042 | 3.7 s; 3.7 s |

The second row was a wrong guess: we kept the rule that a customer waits while the site may yet have a unit. Those customers waited for all of their 4 s.

The last row had a second cause. A best-seller whose keeper was well sold out during the outage, and that keeper gathered every slice. Customers waited 3 s for the dead sites' replies, and a refund then served some. Now a leader [knows which sites are dark](../../crates/seam/src/reach.rs), waits for none of them, and counts their slices in no share.

Seed 5663593 was also run whole with the third row's build. The host took 2,318 s of its cores, and it missed every limit but that on leaks, so it says nothing.

## Measured

`seamline-lab run workloads/region-down.toml --server-cores 0-17 --seed N` at `351e64b0`, on an AMD EPYC with 32 virtual cores, without link-time optimisation. No run had a violation or a leaked unit.

| seed | 3516400 | 3516401 | 3516402 | limit |
| --- | ---: | ---: | ---: | ---: |
| `outage_receipt_p99_ms` | 2,371 | 2,384 | 2,379 | 5,000 |
| `other_regions_p99_ms` | 114 | 173 | 121 | 300 |
| `outage_visible_s` | 6.0 | 5.0 | 4.7 | 15 |
| `false_refusals`, % | 3.0 | 1.4 | 1.1 | |
| servers short of CPU, % | 4.0 | 2.9 | 12.0 | 5 |

The lab counts the third as a miss, for its servers' CPU. The three seeds that had missed were not run whole again, and these worlds seem milder: one of those had 32% of false refusals. For the second cause there is a scene, in which a customer waits 3.6 s without the fix and under 0.4 s with it.

## What stays

- **False refusals.** Units that a dead region keeps or holds cannot be sold, and the lab counts every customer who is turned away from them. That is a quarter of all requests in the small copy, where it was 45%. The workload has no limit on it.
- **`none_now` in place of `sold_out`.** A site that is cut off may have given a receipt for a refund of any sale, and it looks just like one that is dead. A far host does not tell them apart, since some tills may still reach the site. So `sold_out` would sometimes be false, as the cases `third-5` and `silent-refund` show. A till that heeds `shortages` offers the item no more for either answer.
- **A gateway's 202.** One that parked would have to hear from its far host at every start, since a disk that has gone back cannot know that it parked. A site with no uplink would then lose its gateway at a restart. Its hosts cannot speak for it: to them, the times in which it could have parked are just those with no uplink. A 202 is as final as a 200, and a repeat gives the 200.
