# The cost of a sale, a third time

**The problem.** Seamline made 0.96 times PostgreSQL's sales for each CPU-second, and the target is 2.0: about 110 µs a sale on three servers, from 229. What follows saved about a tenth, so **that cost is missed**, although the ratio passes 2.0 where PostgreSQL is dearer.

## The floor, and the profile

The floor is an estimate, for a sale of 1 kB in seven rows with its data in the cache.

| work | floor, µs | measured at 12,000 sales a second, µs |
| --- | ---: | ---: |
| the feed: a read, a write and TLS | 12 | 31 |
| checking the upload | 3 | 19 |
| the log: compressing, sending, syncing | 10 | 28 |
| unpacking, merging and storing in a layer, three times | 18 | 88 |
| filing, flushes and compactions, three times | 20 | 36, and 62 after a minute |
| seams, at 0.2 claims a sale | 6 | 20 |
| cuts, the audit and the rest | 6 | 37 |
| in all | 75 | 259 |

A short profile hides compaction. It was 6.5% of the first half minute, and 19% after a million sales.

## What changed

Shares are of all three servers' samples, from one profile each on a busy machine. They show where a change acts, and are too noisy to add up. No change was timed alone.

| change | before | after |
| --- | --- | --- |
| From format 34: [tiers in place of levels](../../crates/store/src/storage/rocks.rs), and the copies of batches in a column family that is never compacted. A sweep of fingerprints is one deleted range. | compaction 6.5% at 0.3 million sales, 19% at 1.2 million | 4.2% up to 0.8 million |
| [Rights, loans and items that were last filed](../../crates/store/src/storage/recent.rs) stay at hand, in up to 56 MB | the merge's reads of RocksDB 2.8% | 1.9% |
| [A new row is encoded in one pass](../../crates/store/src/state/created.rs), and layers that a snapshot parted are joined again | | not profiled |
| Quicker encoding, and matching of keys' forms | | no visible change |

Together, by `saturate --rate 15000 --step-s 45`, alternately on an otherwise idle machine, without LTO:

| | `4e976626` | with these changes |
| --- | --- | --- |
| µs a sale | 278; 224; 233 | 231; 197; 218 |
| tap to gate, p99, in s | 35.5; 3.4; 2.4 | 2.8; 0.28; 0.38 |
| runs that kept up | 0 of 3 | 2 of 3 |
| GB that a server wrote in the first minute, last two runs | 1.17; 1.30 | 1.15; 1.15 |

The host was short of processors during the first pair.

Three runs of `saturate --against postgres --step-s 8` at `6cfc43cd`, on a machine of that kind, without LTO:

| | | | |
| --- | ---: | ---: | ---: |
| Seamline, µs a sale | 218 | 164 | 172 |
| PostgreSQL, µs a sale | 370 | 360 | 587 |
| ratio | 1.70 | 2.20 | 3.42 |

The median is 2.20, but most of the rise from 0.96 is PostgreSQL's: it took 219 µs then, and we did not find out why it differs. Against that figure the median would be 1.3. Steps of 8 s also leave compactions unpaid for, and the earlier build was not run beside these.

**What tiers cost.** A full compaction needs room for a second copy of the state while it runs, and dead rows may wait until the state has grown threefold. A scan looks in up to 24 runs. Neither was measured on a large state.
The room of a scope that has left is freed by a compaction of its own. Format 33 keeps levels: with tiers, the test of [kept-1](../bugs/kept-1-copies-keep-their-room.md) kept all its 640 MiB.

## What did not pay, or was not built

| option | finding |
| --- | --- |
| jemalloc, preloaded, with huge pages | 233 µs against 239, in one run each. We had guessed 7%, since the allocator's free lists had 9% of the samples. Most of those cache misses only moved to the memory's first use. |
| Ingesting a layer as a table file | Not built. About 2% by the profile. RocksDB neither stalls for such files nor compacts their deletions, so both ways of writing would stay. |
| A dictionary for batches | On 2,885 recorded batches of 3.8 kB, one that was trained on another cluster saved 16% of the compressed bytes. Not built. |
| Compressing each lane as one stream | It saved 41% of the same bytes. Not built: a batch could no longer be read alone, as pulls, repairs and copies need. |
| Copies of batches on fewer servers | Not built. [limits-4](../bugs/limits-4-damaged-logs.md) needs whichever state is alone in having a batch to give it back, and that can be any. [escrow-4](../bugs/escrow-4-seam-waits-for-a-force.md) needs the same of each voter. So a batch is still written three times. |

## What is left

Merging is five times its floor, and seems to wait for memory: a step is decoded whole, into some twenty allocations for each sale, before any of it is merged. The next step is to keep a group encoded from the socket to the merge, and a right's row encoded through its spend.
By the profile that is worth another tenth, which is still far from 110 µs. That would also take fewer rows for each sale and each claim, which the released format fixes.
