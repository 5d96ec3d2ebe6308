# Uploads keep the beat, and claims go ahead of it

## The problem
A claim added 78 ms to a sale at full size, where its distance is 24. It waited for a feed's rest, for its lender's beat, and if it was far for a bundle and its own server's beat too.

A busy gate is sent a cut about every 20 ms, with a step. So a sale from held rights waits half of that, whatever the beat is. A shorter beat buys that sale nothing unless gates sync more often too.

## The choice
- A parcel with a decision is sealed at once. So is news of a batch that may have a stock scope's grant for a site here.
- That holds only while fewer than two own batches are under way, so a busy or slow server falls back on the beat. For each eight under way, the beat is one interval longer, and a leader leaves out a round.
- Bundles go by time, and not by count. A batch with a grant goes ahead to that site's hosts, with the causes that neighbours may be holding back.
- A feed rests 250 µs for each message but one that it has just read, and not for a fixed 6 ms. It wakes the store for a claim, and leaves uploads for the beat, at which the store wakes itself.

## Where a claim's time goes
Medians in ms, from log lines in a scratch build. The lab has own disks, and its proxy adds about 0.5 ms to each crossing. The *small* world is `peak.toml` with 2 sites, 300 devices and 1,250 actions a second, on 8 cores of a busy machine.

| a near claim | floor | small, before | small, after | `peak.toml`, after |
| --- | ---: | ---: | ---: | ---: |
| to the server and back | 20 | 21 | 21 | 21 |
| in the socket while the feed rests (by subtraction) | 0 | about 3 | about 0 | |
| feed to store | 0 | 0.1 | 0.1 | 0.2 |
| waiting for a round, and deciding | 0 | 0.5 | 0.6 | 0.7 |
| Raft: three syncs in a row, and a round trip | 3.5 | 6.2 | 6.7 | 8.1 |
| waiting for the seal | 0 | 5.4 | 0.2 | 0.2 |
| the batch's round trip and sync | 2.5 | 3.9 | 4.1 | 4.7 |
| merging | 0 | 0.4 | 0.4 | 0.8 |
| making and writing the cut | 0 | 0.7 | 0.6 | 0.8 |
| all, from the read to the write | 6 | 18.5 | 13.4 | 16.6 |

| a far claim | floor | small, before | small, after | `peak.toml`, after | 30 servers, after |
| --- | ---: | ---: | ---: | ---: | ---: |
| to the keeper, and its Raft | 43.5 | 47.7 | 47.6 | 50.8 | 49.9 |
| waiting for the keeper's seal | 0 | 6.6 | 0.2 | 0.2 | 0.2 |
| back, an own batch, and the cut | 42.5 | 52.6 | 46.3 | 47.7 | 47.2 |
| all, from the read to the write | 86 | 108.4 | 95.3 | 99.2 | 97.6 |

The small world had only 12 far claims. What is left above the floor is mostly the proxy, and a dozen handovers between threads in Raft's leg.

## Gains and costs
One run each of seed 81417, before → after, on an otherwise idle machine of 32 cores, with no link-time optimisation and no past sales. Both sides have the device that takes two syncs for a sale. Servers were starved for 6 to 10% of each run, so the times are upper bounds.

| | `peak.toml`, 25 s | `doors-open.toml`, 30 s | 30 servers, 450 devices, 4,000 actions a second, 12 s |
| --- | ---: | ---: | ---: |
| tap to gate, p50, ms | 80.0 → 75.8 | 79.8 → 76.6 | 79.5 → 78.8 |
| the same, p99 | 158 → 130 | 139 → 128 | 228 → 201 |
| from held rights, p99 | 124 → 96 | 96 → 94 | **136 → 159** |
| scan to gate, p99 | 123 → 87 | 87 → 87 | 99 → 101 |
| what a near claim adds at the till, p50 | 47.2 → 38.8 | 47.6 → 39.8 | 43.8 → 37.8 |
| servers' CPU for a sale, µs, with the log lines after | 1,290 → 1,335 | **1,560 → 1,808** | 3,416 → 3,635 |
| batches a second | 550 → 846 | 232 → 303 | 2,474 → 2,979 |
| metadata, bytes a group | 18.6 → 18.8 | 19.0 → 19.1 | 28.3 → 29.5 |
| gates' syncs for an action | 3.0 → 3.4 | 4.6 → 5.2 | 0.91 → 0.95 |
| gates' CPU for a row, µs | 43.9 → 44.1 | 23.6 → 24.8 | 196 → 199 |

**Two targets are missed:** a median of 70 ms, and 35 for a near claim. With 30 servers on 8 cores, starved for half the time, batches did not rise: 1,240 a second became 1,163.
The stretching of the beat and of rounds was not measured by itself, and neither was sending grants ahead, other than in the simulator.

## The rival: a quicker beat for everything
It needs no code, only `[tuning]`. These are single runs of the small world, on seed 814. How starved a run was moved the median more than the settings did.

| `seal_interval_ms`, `cut_interval_ms` | starved | tap to gate, p50 | a near claim adds | batches a second | gates' syncs for an action |
| --- | ---: | ---: | ---: | ---: | ---: |
| 10, 25 (the default) | 11% | 79.6 | 39.3 | 583 | 1.41 |
| 10, 18 | 11% | 74.8 | 37.5 | 596 | 2.08 |
| 10, 21 | 6% | 72.1 | 34.4 | 603 | 1.76 |
| 7, 18 | 6% | 70.1 | 33.4 | 804 | 1.87 |

With the earlier device, 3 and 15 tripled the batches, cost half as much CPU again, and gained nothing. All of `peak.toml` with 10 and 20 was *slower*, at 81.9 and 166 ms, with 17% more CPU at the gates, in a run that was starved for 16%.
So 70 ms would cost gates at least a third more syncs, and their syncs and CPU have limits too. The defaults stay.

Pacing cuts by a gate's acknowledgement was reasoned about and not built. The round trip is twice a gate's sync, so an acknowledgement comes too late to time the next cut. The window of eight still thins the cuts of a gate that falls behind.

## A seam that is out of reach
A live claim for a seam of which no voter has been heard for a peer's timeout is refused as `unavailable` at once. In the simulator, a wait of 4 s became under 100 ms.
The first version did so for every such claim, and brought back [guards-1](../bugs/guards-1-last-units-of-a-slice.md): a site's own slice may be short for only a moment. So a claim still waits if the slice has enough units that are free or lent for later.

## Not done
- **The first two seconds of trade** still have a p99 of 195 ms in `peak.toml`, against 130 later. `doors-open.toml` has no such spell. A tenth of each first assortment is seats, which all sell at once, so we guess that far claims then pass 1%.
- **Fewer claims.** All 143 far claims of that run of `peak.toml` were for named seats, which are never dealt. Most near ones are for the long tail of 50,000 items, which no till can stock.
- **Offline fill.** Halving both reserves of [the sharing rule](levels.md) is promising, and was not adopted: it is a trade, and was not tried at full size. Each cell is one run.

  | `due_fill` (`due_refused`), % | as it is | half the reserves | and top-ups at an eighth under the target |
  | --- | ---: | ---: | ---: |
  | 7 of 8 small sites offline for 45 s, stock of 240 to 7,200, seed 902 | 96.7 (0.14) | 97.8 (0.16) | 98.5 (0.07) |
  | the same, seed 905 | 96.1 (0.05) | 97.9 (0.26) | |
  | the same, seed 901, starved for 37% | 96.6 (0.80) | 93.7 (0.84) | |
  | a scarce world, with 2 of 6 sites and 40 devices offline, seed 903 | 74.1 (3.0) | 79.4 (4.0) | 76.1 (4.1) |
  | the same, seed 904 | 91.5 (0) | 90.6 (0) | 94.6 (0) |
