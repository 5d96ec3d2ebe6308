# Merging on several threads

## The problem

One thread did all of a server's merging while half of its machine idled. We profiled that thread, on all servers of each run.

| % of the store's thread | `saturate`, 9,000 sales a second | a site's return | calm trade [at full size](../runs/full-size-at-0.5.0.md) |
| --- | ---: | ---: | ---: |
| opening batches | 6 | 4 | 4 |
| fingerprints | 2 | 2 | 2 |
| merging rows | 22 | 14 | 22 |
| of that, reading RocksDB | 1 | 1 | 9 |
| writing the layer | 12 | 9 | 7 |
| of that, keeping it in order | 7 | 6 | 4 |

**The floor.** That is 29 to 42% of the thread, so no merge can make a server that also checks and decides over 1.7 times as fast. Only one that is catching up merges all the time.
There, about a fifth of the work must stay in order: telling new groups from repeats, and putting the results together. So four threads can give 2.5 times at most, and five 2.8, not counting what opening gains.

## The design

A [task](../../crates/store/src/crew.rs) is a pure function. A *hand* may run it, and whoever needs its result runs it if none has begun. So the simulator has no hands, and runs the same code.

| question | choice | why not the other |
| --- | --- | --- |
| Do far copies get a cut of their own? | No. Their rows go to the hands like any other's. | Keepers, receipts, censuses, floors, backups and digests would each need to know of a second frontier. |
| Parts by scope, or by key? | By key, with the rows beside a right in that right's part. An invariant guards each read across rows. | One site has most of a returning region's work. |
| May the number of parts show? | No: rows are put back in the order of their first edits. A step that names enough dots to doom any is one part. | Then only the simulator's own splits would have been tested. |
| Does the store wait for the write? | No. A reader first ends the write of the shard that it looks at. | Waiting took 210 µs of a step of 860. |
| Shards by hash, or by the key's first segment? | By that segment. | Every scan of the seams' would read all 16. |
| rayon? | No. | Its scope waits for each job to be picked up, so a hand with no core would hold up the store. |
| How are hands scheduled? | `SCHED_BATCH`, or in real time with the store. | On full cores an ordinary hand took its waker's core: 28,000; 34,000 groups a second, against 51,000; 49,000. |

[The test](../../crates/store/src/state/tests/parts.rs) merges random traffic in one part, in several, and on four threads, and compares every byte stored and every list. The simulator's and the audit's small `causes_bytes` make parts of one edit and up.

## What it gained

All figures are from a 32-core virtual machine with a load of 100 or more, in real time on 11 cores of it, and without LTO. They are fit to choose by.

`cargo bench -p seamline-store --bench merging -- SITES SALES_PER_STEP HANDS` merges steps without a break, as a server does that is catching up. It leaves out opening. All builds ended with the same digest.

| thousands of groups a second | before | no hands | 2 hands | 4 hands |
| --- | --- | --- | --- | --- |
| 4 sites, 150 sales a step | 83; 81; 79 | 75; 75; 79 | 126; 133; 131 | 135; 131; 135 |
| 1 site, 150 | 81; 81; 84 | 75; 70; 83 | 157; 136; 135 | 148; 150; 140 |
| 4 sites, 10 | 82; 85; 90 | 71; 74; 81 | 78; 89; 85 | 86; 80; 80 |

With hands, fingerprints are left out too, since a server's hands make those of large batches. Its store makes those of small ones, which adds about a tenth to the last row.

**Each step alone,** by switches that were not kept: `saturate --sites 1 --rate 16000` on eight cores, two runs each. The rows add up from the top.
Every run kept up, but had about 600 reconnections, since its lab was older than the servers and did not know one of their messages.

| % of a core | the lead's store | a follower's store | a server's hands | all servers' CPU for a sale, µs |
| --- | --- | --- | --- | --- |
| no work offered | 65; 64 | 25; 25 | 0 | 235; 232 |
| opening and freeing | lost; 72 | lost; 24 | 5 | 255; 257 |
| writing, and ordering loose keys | 67; 60 | 21; 21 | 15 | 258; 258 |
| parts | 67; 59 | 14; 15 | 22; 25 | 302; 280 |

One run's sampling was held up, so its shares are lost. **In steady trade the hands relieved the followers, which had time to spare, and the lead by no more than the noise, for a fifth more CPU.**
So a store now calls them only while it is busy, has a further step waiting, or merges 400 groups at once.

The last build, which has the other changes of this release too, ran with its own lab and no reconnection. It was not run alternately with the first.

| | the lead's store, % | a server's hands, % | CPU for a sale, µs | tap to gate, p50; p99, ms |
| --- | --- | --- | --- | --- |
| `064f7616`, one run | 70 | | 212 | 121; 359 |
| the last build | 56; 57 | 8 to 18 | 205; 214 | **167; 541** and **207; 745** |

So the CPU is as it was, but **those two runs were slower to the gate, and we do not know why.** Runs of one build moved by a factor of three at p99 that hour. It needs a quiet machine.

With two sites, in one pair of runs and before that rule, the leads' stores fell from 79 and 81% to 59 and 60%, and the third from 47 to 27%. Runs on four cores say nothing, since both builds mostly failed their warm-up.

Small steps keep a layer's new keys [loose](../../crates/store/src/storage/order.rs), and put 512 in order at a time. That halved the time in ordering, and the dealing into parts and shards spends it again.

**The aim of three times is missed.** A backlog merges 1.6 to 1.8 times as fast. With no hands it merges 4 to 13% slower, and the slowest 1% of large steps take about 5 ms, where they took 3.

## Wrong guesses

- We expected three times from four threads. But the same work takes up to twice the CPU once rows, shards and freed memory move between cores, and two more hands add next to nothing.
- The first benchmark made each step just before it merged it. That hid the write, which the hands did meanwhile, and would have shown a gain that a backlog does not get.
- We sorted the joined rows, which was 1.6% of the thread also for a step of one part. Each part's are in order already.

## What stands in the way

- **The store waits for its parts,** and does them itself if no core is idle: 20% of the thread in one such run. Merging the next step during the rest of a turn would hide that. But a scope must not become hosted meanwhile, nor a sweep run, and credit goes by the length of turns. It was not built.
- **Cold rows still hold up a step.** Parts overlap their reads, but a calm step is one part. Reading ahead would need a batch to be opened as it arrives, and would not help a row that does not exist.
- **A far host's own sales still wait behind a far backlog,** since one batch may name 1 MiB of it, and a cut is whole. That wait is only shorter.
- A large step's admission comes before any part starts: 150 µs for 180 groups, with 190 more for marks, graves and the join.
