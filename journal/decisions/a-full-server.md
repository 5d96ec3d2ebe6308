# A full server, and why it stayed full

**Problem.** [At full size](../runs/where-the-time-goes.md#after) the rush overloaded the busiest region's first server. That lasted for minutes, ended while the server was dead, and came back with it.

## Making it happen

`workloads/busy-region.toml` has that region's devices, rates and items, and a thin second region. On an EPYC it did not fail: the first server's store was 73% busy. The machines of the full run were slower.
So a scratch build made the store's thread sleep before it sent anything, until each turn had taken 2.2 times its CPU. That showed the whole story, the relief and the relapse included. At 1.7 times the store was 99% busy, and no sale was left pending.

All figures are single runs on an otherwise idle machine of 32 cores, with two cores for each server, 1.1 million past sales, a rush of 12 or 15 s, and no link-time optimisation. The changes were switches in one build. The lab called the servers starved for 10 to 17% of the time.

| the store 2.2 times slower | pending sales a second, in each 5 s from the rush on | upload to receipt at the first server, 10 to 20 s after the rush |
| --- | --- | ---: |
| before | 115, 182, 193, 152, 123, 107, 85, 102 | 405 ms |
| claims go first, alone | 76, 155, 134, 63, 6, 0, 0 | 168 ms |
| all the changes, but spreading at once from 60% | none | 15 ms |
| before, with the busiest server killed for 15 s | 116, 211, 211, 198, 169, 236, 93, 48, 22, 54, 122, 45, 28, 15, 54, 113 | 887 ms |
| all the changes, likewise | 5 in one of those periods | 18 ms |

In the last row, tap to gate was 111 ms at p50 and **368 ms** at p99, with all three stores over 90% busy. At the machine's own speed it was 92 and 209 ms. Both runs kept every promise.

## The loop

In an overload, [uploads have a share](flat-goodput.md#uploads-have-a-share): a claim waited until about 40 groups had gone in. Trade has a claim for every five to eight. So most claims became pending sales, each of which costs a further group, a further claim, and often a late grant to hand back. That kept the store overloaded.
The share was tuned in a scene whose tills make no pending sales, so that a dropped claim cost nothing.

| option | result |
| --- | --- |
| A smaller share | Reasoned about. One that fits today's mix of claims fails on another. |
| No share while fewer claims come than groups | Reasoned about. At three times the capacity it would halve the receipts. |
| **Claims wait only once most devices are a whole upload window behind** | Chosen. A late upload costs no more than a prompt one. In the simulator, 208 of 300 customers are served in the 2 s after a burst, where it was 56. |

An overload that leaves most tills 16 groups behind is still treated as before.

## Devices spread, and leads stay

Every host merges everything, but that was a quarter of the first server's work. Most of the rest follows its devices. It had 65% of the region's, and its largest site alone has 52%.

| option | result |
| --- | --- |
| Place leads by their sites' sizes | Reasoned about. It cannot go below 52%, and needs sizes that all agree on. |
| Spread all devices, always | That is how it [once was](lead-host.md). Most sales then take one more beat to the gates. |
| Spread at once, from 60% busy | 224 ms at p99 became 236, although a profiler ran too. And a burst of 3 s moved devices, which four scenes forbid. |
| **[Spread from 70%, after 10 s with no room](../../crates/sync/src/sessions/loads.rs)** | Chosen. At 2.2 times slower, 1,604, 384 and 495 devices became about 670, 860 and 950. It was not measured alone. |

Being busy is a poor measure near the top, since a busy store takes fewer and larger turns. So the gap that moves devices shrinks with the time that is left. Devices go only to a healthy host. If all three stores take turns of a quarter of a second, none is, and nothing moves.

## A filter that is counted where it is needed

The [filter of keys](../../crates/store/src/storage/filter.rs) said nothing until it had read the whole state, at 96 MB for each filing. At full size that is about an hour after each start, so no run at that size ever had one. Every new row asked RocksDB, and so did every upload, for a mark that is never there.
The filter now speaks for the ranges that it has counted, and counts a page where 256 reads have been in vain.

| % of a core, after the rush, with no spreading | before | after |
| --- | ---: | ---: |
| merging, at each host | 16 to 19 | 10 to 11 |
| the first server's devices | 13 | 9 |
| all its turns | 73 | 53 |

These two runs were on different machines of one kind. The second also no longer decodes each voter's log in every turn, or walks a minute's refunds at every tick. Each of those was 2% of an overloaded store's profile.

## Wrong guesses

- **That the turns of 100 ms were a fault of their own.** Some are an overloaded store's large batches. Those that we saw without an overload came just after a restart, when a server merges 1 MiB at a time on purpose.
- **That far hosts' merging should leave the thread first.** The far host of the largest site spent 7 to 9% of a core on all its merging. A step is one write with its cut, so another thread could only merge beside the same step's other groups, and far batches come in bursts of their own. Not built.
- **That whole pages explain the writes on a real disk.** Three servers at 1,000 actions a second wrote 4.2 MB/s to their logs for 2.2 MB/s of records, which is 2.2 kB more for each sync. That would be 2 of the 38 kB for each sale at full size. The rest was not traced.

## What is left

One thread still merges, decides and cuts. Its profile is flat: the seams 21%, merging 21%, cuts 10%, checking uploads 8%, and system calls 9%. From an upload to its receipt takes 10 ms on a calm server, about half of which is the wait for the beat.
The rush's winners had a p99 of 484 ms, and 13 to 23% of its refusals counted as false with or without these changes, probably for its [stream of resold seats](shares-of-resold-seats.md#measured).
