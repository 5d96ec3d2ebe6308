# Far sites get their share of resold seats

**The problem.** In a rush, the routers near the leader heard of a refunded seat first, and their claims came first. A far region won a sixth of its share.

## Options

1. *The leader collects claims for a round trip, and grants the earliest tap.* Reasoned about. Every router would send a claim for each seat, and all but one of those customers would cross the backbone to lose. At seven refunds a second that is over 1% of a small rush, and so its losers' p99.
2. *Allot each seat to one router, in proportion to the customers that it refuses.* The order of taps would give the same shares. The other routers are shown a count without that seat, so they need no new rule. Built.
3. *Keep claims waiting at the leader for refunds that have yet to come.* Reasoned about. A far seat would lie for one trip less. But a claim whose refund never comes is a slow loser, and the seat must still travel to its far till.

**Choice: 2.**

## What we got wrong

- **Seats lay idle for the whole rush.** In a stream of refunds, some seats are always waiting for a far claim. The lowest were granted first, so the highest never were: `idle_refusals` was 60% with a backbone of 300 ms, and 6 to 21% with 80. Three or four seats were never sold.
  A cursor that moved through the units gave 0, but could chase ever higher refunds. Now the units that were free at some moment all go before any that came later.
- **A router could hoard.** One whose crowd wanted named seats would have kept its share of plentiful stock while others refused. Now only scarce units are allotted, and each for at most 500 ms.

## Measured

Six servers in two regions, and 240 devices on own disks. The last release and this one ran in turn, three times each. The figure is `flash_1_resold_share_min`, where 1 is fair.

| backbone; resales a second | | the last release | with shares |
| --- | --- | ---: | ---: |
| 80 ms; 7 | the worst region's share | 0.21; 0.16; 0.16 | **0.95; 0.81; 0.78** |
| | false refusals, % | 0 | 0 |
| 80 ms; 110 | the worst region's share | 0.14; 0.13; 0.13 | **0.95; 0.97; 0.89** |
| | false refusals, % | 19; 2.1; 2.4 | **61; 61; 61** |
| 300 ms; 110 | the worst region's share | 0.15; 0.17; 0.18 | **0.95; 0.97; 0.95** |
| | false refusals, % | 22; 16; 18 | **60; 60; 61** |

The last two worlds were starved for 10 to 22% of the time. These runs came before the two mistakes above were mended. The 300 ms world has since run twice, on a machine with several times more work than cores. Every seat sold, the shares were 0.78 and 0.72, and `idle_refusals` was 11% and 0. In the first, winners waited up to 4 s. It has not run on a quiet machine.

**Cost.** A seat that a far customer wins is unsold for a round trip longer. At a hundred refunds a second, some seat is then always unsold, and most refusals count as false although no seat is idle. That measure [has a cliff](sold-out-by-a-lease.md#options), which near winners only just kept clear of.

## Smaller shares, tried and not kept

At full size, 53% of a rush's refusals were false, and we suspected the shares. So one build could allot four ninths of the seats to nobody, or allot none. The commit "Try smaller shares of resold seats" has it.
Six servers, 240 devices, a backbone of 80 ms, and about ten resales a second. Three runs each, beside other worlds on 32 cores, with servers starved for 7 to 13% of the time.

| | as it is | four ninths open | no shares |
| --- | ---: | ---: | ---: |
| the worst region's share | 0.98; 0.94; 0.97 | 0.47; 0.44; 0.43 | 0.03; 0.08; 0.13 |
| false refusals, % | 0 | 0 | 0 |
| winners' p99, ms | 174; 168; 168 | 188; 188; 180 | 290; 541; 216 |
| losers' p99, ms | 51; 45; 45 | 81; 75; 60 | 67; 68; 52 |

This world is on the safe side of the cliff, so it cannot say what smaller shares would save beyond it. It does show that they leave far sites under half, and make losers slower. **The shares stay, and the 53% is not mended.**
By the cliff's formula, 20 refunds a second that each lie for 150 ms give 1% false refusals, for 190 ms 11%, and for 230 ms 37%. So half of the far round trip would miss the limit too. That is reckoned, and not measured.
