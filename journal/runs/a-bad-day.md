# A bad day at full size

`sellout.toml` ran once, on `c0a4d1ca` with link-time optimisation, seed 7, for 146 core-hours. Devices had own disks (10 ms syncs) on 36 machines, and servers real disks on 30, all of 8 cores.
From outside, the median machine was 52% busy and the busiest 66%. The hypervisor took 9% of the median and 32% of the worst, so times are upper bounds.

|figure (times are p99, ms)|result|limit|
|---|---:|---:|
|violations; leaked units|0; 0|0|
|catch-up|3,023|10,000|
|rush: seats sold|100%|100%|
|rush: winners|398|500|
|rush: losers|**220**|100|
|tap to gate|**465**|250|
|served|**infinite**|250|
|live answer|**655**|200|
|fault window: split; kill|**35,084**; 1,362|2,000|
|idle refusals: trade; rush|**10.7%; 18.9%**|1%|
|passed over|**9,020**|1,000|

No remedy below was tried on this run.

## Fault window

*Shown.* Servers 5, 7, 8 and 16 were split off from 60 to 90 s. Servers 7 and 8 kept one stock scope, with a tenth of the tour's items. About 10% of other sites' sales went pending, and those confirmed mostly waited until 90–99 s. Site 0's sales from held rights took 233 ms.

**No store can safely sell units across a split.** Voters in three regions would make this rarer, but slow every decision.

## Idle refusals in trade

*Estimated,* by counting refusals up to 215 s while each item had three units that sold later. That finds 506,000, against the lab's 425,000 or so.

|when|share|inferred cause|
|---|---:|---|
|60–100 s|64%|The split cut off that stock scope, and three sites' refunds of other best-sellers. The lab excuses only units on absent *devices*.|
|150–170 s|17%|Six sites returned with stock and 191,000 pending sales, which took 22 s to settle.|
|0–30 s|14%|Best-sellers' last units were scattered.|

A few units suffice, since a best-seller turns away up to 850 customers a second. With only sites away, from 100 to 150 s, we count 377 in a million refusals.

The stock scope's part is unavoidable. Cut-off sites could resell their own refunds, and returning tills hand back stock first. The earlier 45% was not traced.

## Passed over

*Inferred:* the split again. The p99 takes 1,339 units. During it, that scope's five best-sellers had 436 refunds and 67 resales, and the three sites refunded about 600 scarce units. The same remedy applies, in part.

## Idle refusals in the rush

*Shown.* There were 3,005 sales in the first second, resales included, but the last seat sold after 8.4 s. That seat alone makes 3.4 s of "any seat" requests idle, which is 19%.

*Inferred:* its grant sat with a slow or returning till. Keeping a rush's seats from those would remove this.

## Live answer

*Shown.* Up to 215 s, 96% of answers over 655 ms were "sold out" or "none now". Both have a p99 of 1.0 s.

*Inferred:* they waited for [selling through](../decisions/selling-through.md), which takes up to a second. Refusing at once, and announcing "sold out" afterwards, would end that. Confirmations took 284 ms, so claims must be quicker too.

## Tap to gate

*Shown.* Sales from held rights took 246 ms, and the 37% that claimed took 580. In nine sites, 40% of claims with a nearly exhausted item were slow, and 10% of the rest. The first 10 s had 24–31% slow sales, and the return into the rush 31–41%.

*Inferred:* last units need a second far trip, and stolen time delays the rest. This needs unshared cores, and baskets claimed in one trip.

## Losers

*Shown,* in ten sites. Seven devices' machines lost 25–34% to the hypervisor during the rush, and 13% of their losers took over 100 ms. Elsewhere, so did 11% at a site that was uploading its backlog. The rest had a p99 of 85 ms. This needs unshared cores, and probably requests that overtake a backlog.

## Served

*Shown.* 2.9% of due customers were refused, and 1% can make this infinite. One ideal shop that resells refunds refuses 1.35%.

*Inferred,* from [smaller worlds](../decisions/last-units.md#why-due-customers-are-refused): some unit is nearly always in flight, so these count. **No store with distance, resales and prompt refusals avoids it.**
