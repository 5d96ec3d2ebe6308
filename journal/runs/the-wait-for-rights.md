# The wait for rights, and the refusals

All runs have own disks and no link-time optimisation, and each was made once. Those in the two tables had 32 virtual cores to themselves, and none had a violation or leaked a unit. Servers were starved for over 5% of each, so the times are upper bounds.

| at `4f99852d` | tap to gate, p50; p99, ms | |
| --- | ---: | --- |
| `faults.toml` | 75; 131 | It met every limit. The fault window was 1,134 ms, and no refusal was false. |
| `flash.toml` at 15,000 requests a second, seed 49985 | 76; 187 | Every seat sold, and no refusal was false. Winners waited 395 ms, and losers 50. **Bystanders' p99 rose by 92 ms.** |

Of the ten seconds of that rush, only the first was slow for bystanders, with a p99 of 334 ms.

## Drawn worlds

The ten seeds follow from `4f99852d`. The first four ran at that commit, and the next four at `a9b68c3a`. **Seeds 241716 and 123969 were not run whole.**

| seed | starved, % | p99, ms | fault window, ms | idle refusals, % | `due_fill`, % | winners; losers, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 283851 | 9 | **366** | 713 | 0.21 | 86.8 | **1,795; 857** |
| 572748 | 11 | 218 | 712 | 0 | 86.1 | 195; 61 |
| 500931 | 10 | 216 | 530 | 0 | 85.0 | 176; 60 |
| 934528 | 10 | 225 | 401 | 0 | 97.9 | 143; 63 |
| 369140 | 35 | **281** | 852 | 0.02 | 89.9 | 417; 94 |
| 425214 | 26 | **266** | 1,302 | **6.6** | 81.7 | 182; 79 |
| 340495 | 14 | **303** | 1,931 | 0.56 | 83.6 | 168; 130 |
| 894172 | 13 | 235 | 651 | 0 | 89.1 | 313; **227** |

So four of eight meet all three limits, where eight of ten should. The hypervisor took much of the time of the two that were most starved.

All but a few idle refusals of 425214 were of the tour's counted items or of baskets, and they ended 5 s before 99 paused devices woke. So we suspect a unit that a paused till had, or had sold without yet answering, and that the lab did not count as stranded. That was not established.

## Refusals

- **`slow-disks.toml`** had 29% false refusals on seed 102 in its rush, and 0.14% in trade. Customers got all 200 seats, each after 4 s, and the 81 who were refused came last. Two seats were refunded before the last was confirmed, so the section never had none unsold, and every refusal counts as false. None was idle, and 0.5% of due customers were refused.
- **`sellout.toml`,** cut down to 420 devices, 9 servers and 70 s, had 1.2% idle refusals. 249 of about 260 were in the first 5 s of its split. A gathered slice's refunds go to the item's keeper, so we infer that they lie idle while that is cut off. The same run showed [reach-1](../bugs/reach-1-one-voter-heard.md).
- **`due_fill`** was 98.7% in a run at full size on seed 24675, with the sharing rule as it was when another seed gave 93.6%. Halving both reserves took a scarce world from 86.6 to 89.1% and from 89.3 to 89.9%, while `due_refused` went from 0.39 to 1.13% and from 0.39 to 0.08%. Those runs were starved for 27%, and the rule stays.

## What did not help

In 283851, four sites come back with about 28,000 pending sales just before a rush. In a shorter copy on 16 cores, stores' turns then took 50 to 130 ms, and other sites' claims 500 to 800. The profile had no hot spot: merging took 18% of the servers' time, and deciding 10%.

- *We guessed that the uploads' share kept the store overloaded,* and granted it only while backlogs were not shrinking. Claims were no quicker, and the backlog took 7 s instead of 4. Turns stayed long with the credit at its floor.
- *A commit passes through five turns, each of which merges first.* The commit "Let a merge give way to each stage of a seam's commit" put the merge off by a turn. In one pair of runs, a claimed sale's median was 121 ms without it and 120 with it. But the stores were not overloaded in those, and the second build had other changes too. It deserves a clean comparison under overload.

A near claim still adds about 38 ms. The first seconds of `flash.toml` and `faults.toml` were as quick as the rest, at 124 to 128 ms to the first gate. `peak.toml` was not run again.
