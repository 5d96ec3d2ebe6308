# Dealing the root's stock out to sites

**[Levels](levels.md) has since replaced the policy here. The two growing sets stay.**

**Problem.** A till that lacks the right to one of the root's items claims it from the root's seam, whose voters are in several regions. Several
sales in a hundred do that, so they are the p99. With three regions 80 ms apart, the median such sale had its answer after 170 to 210 ms. A claim on the
till's own site took 45 to 90 ms. And every server applies the loan, its closing and the item's row.

**Options.** The first and the last were built. The others were reasoned about.

1. *Every claim goes to the root.* The design until now.
2. *One fixed deal.* Sites differ in size. The largest would use up its slice with most of the item unsold, and from then on be no better off.
3. *A site is a holder like any other,* with a loan from the root for each top-up. But a site's loan closes only when all its tills' loans have,
   their refunds must find the right one of the root's grants, and a unit that goes back and forth needs each message to be acted on exactly once.
4. *Two growing sets for each site:* what it was dealt, and what it gave back. Both seams keep both, and merge by union, so a message may be
   repeated, overtaken, or written by a seam that was later overruled. The price is that no unit is dealt to one site twice.

**The experiment.** `seamline-lab run`, with 300 devices, 400 actions a second, 25 s, the traffic mix and skews of `peak.toml`, and a tenth of the
items seats. Other work took 17 to 30 of the machine's 32 cores and changed by the minute, so runs one after another could not be compared. Instead each
pair ran *at the same time*, on the same seed. **Compare within a pair. The absolute times are mostly the machine's.** Each cell is option 1 → option 4.

| workload | servers, regions, sites | items, stock, share at the root | faults |
| --- | --- | --- | --- |
| regions | 9, 3, 9 | 30,000, 2,000 to 60,000, 8% | none |
| no seats | the same | the same, without seats | none |
| faults | 6, 2, 8 | the same, with seats | a seam's leader killed, a server paused, a site cut off |
| scarce | 6, 2, 6 | 3,000, 100 to 2,000, 20% | a site cut off, 5 devices killed for good |
| all cut off | the same, for 16 s | the same | every site cut off after 8 s |

| run | answer to a root claim, p50 ms | tap to gate, p50 ms | p99 ms | fault window, ms | false refusals, % | offline fill, % | server CPU per sale, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| regions 1 | 190 → 73 | 106 → 106 | 453 → 462 | | 0 → 0 | | 5.92 → 5.84 |
| regions 2 | 206 → 61 | 73 → 71 | 350 → 227 | | 0 → 0 | | 6.34 → 6.16 |
| regions 3 | 168 → 68 | 88 → 88 | 394 → 340 | | 0 → 0 | | 6.08 → 6.02 |
| no seats 5 | 195 → 48 | 59 → 61 | 317 → 172 | | 0 → 0 | | 7.04 → 6.97 |
| faults 1 | 63 → 38 | 52 → 53 | 198 → 270 | 1,096 → 1,215 | 0.01 → 0.01 | 98.4 → 98.4 | 5.22 → 5.17 |
| faults 2 | 94 → 38 | 53 → 55 | 224 → 178 | 1,122 → 1,098 | 0 → 0 | 96.2 → 97.3 | 5.87 → 5.78 |
| faults 3 * | 103 → 62 | 61 → 67 | 235 → 287 | 3,255 → 6,661 | 0.01 → 0.09 | 96.1 → 96.6 | 3.87 → 3.49 |
| faults 4 | 136 → 77 | 112 → 101 | 393 → 309 | 1,325 → 1,100 | 0.03 → 0 | 99.5 → 99.2 | 3.22 → 3.22 |
| scarce 1 | | 183 → 207 | 759 → 886 | | 0 → 0 | 73.9 → 73.5 | 2.98 → 2.80 |
| scarce 2 | | 83 → 77 | 328 → 289 | | 1.03 → 0 | 61.8 → 55.5 | 8.06 → 8.34 |
| scarce 3 | | 74 → 75 | 265 → 256 | | 0 → 0.01 | 64.2 → 61.5 | 6.13 → 6.25 |
| all cut off 1 | | 131 → 131 | 461 → 428 | | 0.04 → 0 | 74.9 → 75.5 | 2.14 → 2.08 |
| all cut off 2 | | 172 → 156 | 411 → 426 | | 0 → 0.12 | 66.3 → 70.0 | 2.69 → 2.78 |
| all cut off 3 | | 120 → 128 | 356 → 342 | | 0 → 0 | 67.0 → 68.9 | 2.51 → 2.42 |
| all cut off 4 | | 106 → 123 | 324 → 359 | | 0 → 0.04 | 70.8 → 69.0 | 2.53 → 2.44 |

No run broke a promise or leaked a unit. Only `scarce` stranded any: 1,280 → 1,357, 1,342 → 1,247 and 1,489 → 1,662.

\* Only 97% of actions were on time, so the lab does not count it. Receipts, which involve no seam, had a p99 of 1.4 s and 4.1 s. We put that down to the
machine, but did not prove it. `no seats` 4 and 6 are left out: the machine was so full that both designs had a p99 over 14 s.

**Choice: 4.** A claim for a plentiful item of the root now costs about what one for the site's own does, in every pair. The p99 follows where distance
is what sets it, and is lost in the noise elsewhere. It did not reach 100 ms on this machine, where sales from held rights did not either.
CPU is the same within a few percent: at this rate the servers' time goes on batches, not on rows.

**What it costs.**

- Seats of the root still cross the backbone. Where they are more than 1% of sales, they remain the p99.
- A dealt item's row names every site, which we reckon at 300 bytes with 40 sites, and 1 kB once a slice has been topped up.
- A customer who wants more than the root has free waits for the slices to be gathered, and so does a withdrawal.
- A site whose seam is down strands its slices, and its tills' claims lose 0.6 s on their way to the root.
- A report on the root's stock must read every site, and fails if one has no host left.
- A restore ends every slice, and moves its loans to the root. Once an operator has released frozen units they may be dealt again, and a late
  sale of one of those can then only raise the alarm.

**What we got wrong, or don't know.**

- `scarce` looked like a loss of up to six points of offline fill. But it cuts off one site only, and dealing changes which sites get the stock
  first. With every site cut off, the means are 69.8% and 70.8%.
- We expected to save CPU, and measured next to none. It may show with 30 servers. We have not run that.
- The policy's constants (keep half, top up at half, no slice under 4 units) are first guesses, and were not compared with others.

**Refusals of seats.** `held_by_others` for a seat looked like a false refusal. In the records of four runs, every such seat had a confirmed sale
by five seconds later: it was in another till's basket, or its loan was not closed yet. The refusals that the lab did count as false were of the last
units of a popular *counted* item, mostly on a machine so full that recalled rights took longer than 1.5 s to come back. The exception is
`scarce` 2. It ended with an item's last unit on a till that had been killed, so we think that the lab missed a stranded unit.
