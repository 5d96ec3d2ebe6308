# Rationing the root's stock to the end, and how much offline fill can be had

**Built, measured, and taken out again.** It is whole at `2d2ad4f`.

**Problem.** [At full size](../runs/full-size-again.md) we missed three figures: a typical site's p99, offline fill (65% against 95%), and false refusals in trade (5% against 1%).
Best-sellers there last from seconds to minutes, and the tills' forecasts ask for more than all of each. So the root gathered their slices almost at once, and every claim for them then crossed the backbone.

**The model**, which went when [levels](levels.md) came. `cargo run --release -p seamline-lab --example stock_model -- FILE [SEED]` plays the lab's world against the real tills' and seams' decisions, with fixed delays, no desks and no load.
For `brightwater.toml` it gave a fill of 66.1% and 7.2% of sales refused, where the real run had 65.5% and 7.0%. Below, that workload is cut to 220 s, which is when its outage ends.

## 95% is out of reach

A policy cannot know which 2 of 40 sites will be cut off. So if an item would last the whole fleet a third of the outage, those sites can expect a third of what they will be asked for.
And it counts as in stock to the end, since a refund, or a unit on a slower till, is always left somewhere. Summing that over the offline sales gives a bound, which the model prints.

| `brightwater.toml` | no policy could expect over | gathering early | rations |
| --- | ---: | ---: | ---: |
| its own seed | 75% | 66.1% | 66.8% |
| seed 7 | 91% | 78.7% | 80.5% |
| a tenth of it | 87% | 75.9% | 76.1% |

The bound is generous. It supposes that every unit is on a till, that customers come evenly, and that a till is ready for an item that it has never sold.
With the workload's own seed, a quarter of the offline sales are for items that would last the fleet under 23 s.

## The designs

A sale is *slow* if its answer took over 180 ms, which leaves too little of 250 ms to reach the gates. Commit `7ccd66b` has designs 2 to 4 behind environment variables.

| design | slow sales | offline fill, of its bound | claims at sites; at the root |
| --- | ---: | ---: | ---: |
| 1. Gather early, as today | 9.1% | 66.1 of 74.9% | 1.6; 0.8 million |
| 2. Ration the sites to the end | 1.2% | 64.1 of 76.7% | 2.1; 0.45 |
| 3. That, and keep more at the tills: even a till up to twice the average holding, and top up at half | 1.2% | 66.0 of 75.8% | 2.3; 0.46 |
| 4. Rations and evening up, and extra units from an item's first sale | 1.1% | 64.3 of 75.2% | 2.2; 0.40 |
| 5. Rations, and tills that judge a new item by its rate and rest less (`280288e`) | 1.2% | 66.8 of 75.1% | 2.1; 0.53 |

With seed 7, slow sales went from 10.0 to 1.2%, and at a tenth of the size from 10.2 to 4.1%. On six seeds of `peak.toml` they went from 0.8–9.8% to 0.3–1.3%, and false refusals from at most 1.41% to at most 1.45%.
The model overstates those: the lab measured 0.92% on that seed.

With *rations*, the root keeps a fifth of what is left. A site and its tills may hold only a share of the rest, the site recalls from its own tills to keep some free, and only a site that sells too slowly is gathered.
In the model that takes seven in eight slow sales away, and the tills' part of design 5 wins back the fill that it costs.

- Design 3 gained two points here, but in [the older model](grant-policy.md) its evening up took "tills ask for 4 h" from 96% to 37%.
- Design 4 gained a point on plentiful items, and leaves a right on a till for every item that it ever sold once.

**Rations would still miss.** 1.2% is over 1%, so at full size the p99 is still a trip to the root, about 280 ms to the gates if nothing queues. A quarter of a point is the root's seats.
Most of the rest is each best-seller's last few hundred units, which 40 sites cannot share, and its refunds, which go back to the root so that it can say "sold out".

## False refusals

**The lab was wrong.** It asked a till what it held 250 ms before cutting it off, so it missed grants on their way. One such unit makes every refusal of its item false.
It now asks the servers. At a tenth of the size, 13 stranded units were unknown to their tills, and false refusals were 0.001%, where an earlier run with fewer servers had 0.62%.
The model, which counts likewise, has 0.5% at full size. Those customers are still refused, truthfully.

**`offline.toml`'s 1.45% on one seed is real, and not cured.** Nearly all were for two of the returning site's own items, at that site, in the 12 s after it came back. Its tills held what was left.
They were recalled, but what they handed back waited behind their backlogs. Draining a few tills at a time, not all in turn, should free units from the first second. We have not tried it.

## On real processes

One run each, with disks in memory, on a machine where other work took 6 to 21 cores. So latency says little.

| | design 1 | design 5 |
| --- | ---: | ---: |
| a tenth of `brightwater.toml`, 9 servers: offline fill; false refusals | 76.1%; 0.001% | 77.0%; 0 |
| `peak.toml`: false refusals | 0.36 and 0.92% on other days | 1.07% |
| `offline.toml`: offline fill | 98.2% on another day | 84.0%, and only 57% of its backlog could be sold |
| the same, once nothing was recalled for tills that only stock up (`2d2ad4f`) | | **89.5%** |

Three more runs were starved of CPU, and are left out. None had a violation.

**Choice: 1, for now.** Rations meet no target that was missed, and lose one that was met. The model has no backlog, so it could not show that. We think that the backlog's tills hold most of a best-seller,
so the other sites' rations are tiny, and they recall from tills that are about to be cut off. Today's recalls go to the largest loans, which are the backlog's own. We did not prove it.
[Another try](grant-policy.md#first-come-most-served) lost the same way. The next should start from `2d2ad4f`, give the model a backlog, and leave a till its forecast while the root has units free.

## What we got wrong, and how far to trust it

- We trusted the model because it matched one workload so well.
- We expected a generous policy to lift fill by ten points. Every variant landed within five, since most of the miss is items that are all but gone.
- Fill moves by two or three points with any change at all, because a different item is the one that runs out. Compare it with its bound. The constants were picked from some sixty runs, most on one seed.
- A first version gathered a site as soon as it had one even share too much. With two sites that gathered the busy one, which could then never be dealt those units again.
