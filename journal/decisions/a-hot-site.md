# A hot site: the cost of each sale

## The problem

One site could take about 17,000 sales a second, and a saturated cluster made 1.36 times PostgreSQL's sales for each CPU-second. We wanted 30,000, and 2.2.
The plan was to move checking into the connections and cuts into the feeds. We profiled first: `saturate --sites 1 --rate 15000`, at `813822c`, in samples of all three servers.

| | share of all | of which |
| --- | ---: | --- |
| the lead host's store thread | 29% | merging 38%, the seam 24%, uploads and claims 16%, **filing rows under their shapes 14%**, making cuts 1% |
| the two followers' store threads | 29% | reading rows that were about to change 32%, the rest of merging 41%, decoding 11% |
| filing layers, flushes and compactions | 24% | |
| feeds | 10% | |
| logs and syncs | 8% | |

`check_edits` was 1% of the lead's thread, and hashing groups 2%. So the planned moves would have bought about a twentieth of it, apart from the filing. Nearly all the rest was waiting for memory.

All figures are from a 32-core virtual machine that was running a hundred compilers, and from builds without LTO. One binary's cost moved by a sixth between runs.
So we recorded the steps of one run, 440,886 sales of 7.3 rows each, and replayed them through `State` and RocksDB, with old and new builds side by side. The figures are microseconds for a sale on one host.

## What paid

| change | merging thread | storage's threads |
| --- | --- | --- |
| [One filter](../../crates/store/src/storage/filter.rs) for all of RocksDB, and values overwritten in place in a layer | 22.2; 23.3 to 16.6 | no change |
| Merging by hash, with no sort, and keeping a step's rows [encoded](../../crates/store/src/state/encoded.rs) | 16.2; 16.7 to 13.5; 15.5 | |
| Eight unsorted files before a compaction, and not four | | 11.7; 12.9 to 9.8; 9.9 |
| [Huge pages](../../crates/cli/src/huge_pages.rs) | 15.9; 16.5; 18.3 to 14.2; 14.4; 16.4 | |
| Fetching a step's rows into the cache together | 13.1; 13.5; 14.1 to 11.3; 12.5; 13.0 | |

**A new row is known by a filter, and not by its key.** A key with its writer's stamp proves nothing, since a dishonest device may write it first. A filter can only be wrong in the
direction of a needless read, so every host still merges the same. It takes one to four bytes for each key. A server that starts with a large store is without it until a census has read the keys, 96 MB at each checkpoint.

**Filing is [deferred work](../../crates/cluster/src/deferred.rs), and not a part.** Making a cut needs the latest state, but filing needs only the step's rows. A helper thread does it while the store writes those rows and gives receipts.
Whoever next looks at the watches finishes the work or waits for it, so there is no new order of events for the simulator to explore. It moved 14% of the thread's work to another core.

**Two rules of [credit](../../crates/sync/src/credit/README.md) capped the rate, whatever the processor.** Only 300 live sales could be under way, for each round trip to a neighbour's disk. The bound is now what the server has lately merged in 50 ms.
And live work alone was enough pressure to keep top-ups waiting, so that every sale became a claim: offered 26,000 a second from cold, a site took 7,100, with two claims for each sale.
A share of the credit for bulk did not cure that, since it was claims and not uploads that were under way: 7,200, with 1.7. A claim now takes its own item's top-up along: offered 22,000, it took 12,400 from cold, with 0.8.

## What did not

| | |
| --- | --- |
| Letting the allocator ask for huge pages, and turning them off at the top of `main` for all but servers | Too late: a device's memory went from 3.4 to 6.8 MB. A small server's went from 58 to 110 MB, which is the price of them either way. |
| Keeping the last layer that was filed, for reads | 2% of merging, for 48 MB. It is the commit "Keep all the layers of the last filing", and the next takes it back. |
| Sorting a layer's bins by eight bytes after their common start | no change |
| mimalloc for RocksDB too | no change |
| Universal compaction | 10.8, against 9.9 for levels with the same eight files |
| Writing a layer as a file, and ingesting that | Not built. It might save 2 µs a host, but ingestion escapes the write stalls and the compaction of deleted keys. |

We had guessed that the load generator or the one gate would be the limit. The generator used under three of its eight cores at every rate, and its one gate took 29,667 sales a second, while the lead host's store thread was 85 to 94% busy in every profile from 18,000 a second up.

## Where it stands

**Both bars are still missed.** [The benchmarks](../runs/benchmarks-before-0.1.0.md#a-hot-site) have every search: one site sustained 29,027 and 20,938 sales a second, and the ratio to PostgreSQL was 2.20 and 1.79.
On the same machine `813822c` did not keep up with 15,000, at 231 µs a sale. A build with LTO on a quiet machine has not been measured.

At 26,000 a second the lead host's store thread was 93% busy, and the helper 20%:

| | share of the store's thread |
| --- | ---: |
| merging, of which keeping a layer in order is 6 | 44% |
| the seam, with its tally of what tills have left | 23% |
| taking in uploads and claims, of which reading each spent right is 10, and `check_edits` 2 | 21% |
| receipts, and making cuts | 4% |

No function has more than a twentieth. The next large step is the seam on a thread of its own, which needs a view of the state that stays still while the store moves on.

Near the limit, a step that fails has a median of 50 to 100 ms and a p99 of seconds. We think that tills which once fall 16 sales behind are then served as backlogs, but have not shown it.
It is not the storage: replaying 1.3 million sales at 27,000 a second, through a census, no step took over 28 ms.
