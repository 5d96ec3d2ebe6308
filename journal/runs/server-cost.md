# What a sale costs a server

## The problem
Under `seamline-lab saturate`, the state machine's thread was 75% of the servers' CPU. RocksDB and `memcmp` were 35% on that thread
alone, mostly searching the memtable: a sale is about nine writes and eight reads on each of three hosts. At low rates the cost was
different in kind: wake-ups and system calls, growing with the number of servers.

All figures are from a 32-core virtual machine with a load average of 70 to 200, and with the servers' disks in memory. There, **one binary gave 1,840 and
2,760 us a sale in two runs a minute apart**, since a starved server makes larger batches. So each comparison below ran its builds
at the same time on the same cores. They are fit to choose by, not to quote.

## What we kept
| change | before | after | how measured |
| --- | --- | --- | --- |
| The four below, together | 217, 256 us | 195, 234 us | 3 servers, 8,000 sales/s. The profiler was on the later build only, which counts against it. |
| [A layer](../../crates/store/src/storage/layer.rs) over RocksDB, filed in key order by another thread | 35% | about 23% | The store's share of the profile, on the state machine's thread |
| Decoding only the groups for hosted scopes, and not reading a fresh batch back | | | Not measured alone. Otherwise each of 30 servers decodes every sale. |
| Buffered appends to the logs | | | Not measured alone. It was a system call for every batch of every lane. |
| Devices' messages gather for up to 2 ms on a busy server | | | Not measured alone |
| [Bundles](../../crates/log/src/spread.rs) for peers outside a server's circle | 1,850, 2,109 us | 1,668, 1,777 us | 18 servers, 3,600 sales/s. Tap-to-gate p99 went from 45 and 41 ms to 46 and 42. |

Asking only two peers to acknowledge came with the bundles, and is in both columns. Before it, every server of a region synced for every batch.

## What did not help
- **The layer as one B-tree.** Searching it was still 13% of the profile. Now reads go by hash, and only a new key enters the tree.
- **Bundling by region.** A cluster in one place has one region, and gained nothing. Then we kept the circles of all the root's voters prompt,
  which was half of 18 servers. Only its leader's needs to be.
- **Thin LTO**: 275 and 252 us against 270 and 264.
- **One network thread** for two: 3% less with 3 servers, 9% less with 12 nearly idle ones. We kept two, for the TLS of thousands of devices.
- **Pausing the network threads** for 0.5 ms before they sleep: 3 to 6% less, but the median lag doubled.

## Wrong guesses
We expected the layer to remove most of the store's cost. But four of a sale's rows are new, and each still pays for a place in the order, a
look in every file's filter, a flush and its compactions. What is left is flat: the kernel 16 to 30%, allocation 10%, encoding 6%.

## Against PostgreSQL
With a batch every 10 ms and sets of units in arrays (`e823150`), `saturate --cores 0-3 --against postgres` gave 2.19 and 1.60 times its sales for each CPU-second, on two quiet virtual machines:
180 against 394 us, and 319 against 509. A sale is cheaper the fuller the batches, so the ratio follows the rate that a machine sustains. About 30% of the profile is waking threads.

Having a server's seams decide together, every 8 ms, to share syncs, gave 278 and 309 us against 290 and 310 (means of three, alternately, at 9,000 sales/s). That is noise, so we dropped it.

## Large data
Three servers on machines of their own, each in a cgroup of 4 GB with its page cache, were filled by `saturate --cluster DIR --preload-sales 20000000`, and then held at `--rate 2000`.
Each had 20.1 GB of live data, 6.7 GB on disk, and peaked at 950 MB. The disks were virtual, and fast.

| | |
| --- | --- |
| tap to gate, p99 | 88 ms |
| serving again after SIGKILL, with a cold page cache | 1.8 to 2.8 s, four times |
| rebuild from empty, with one answer in flight | not done after 794 s; p99 114 ms meanwhile |
| the same with eight pages in flight | 405 s; p99 199 ms meanwhile |

Both servers' main threads were mostly idle in the slow rebuild, so it was waiting for round trips. The first kill under load also failed: a gate's live query was given a sale twice, since a staged catch-up
may repeat rows. It now leaves those out. The rest is reasoned:

- Filters and indexes are held outside the cache, so a new row reads the disk only on a false positive. That takes about 1% of the live data in memory,
  with no upper bound, and an open file for every 64 MB. [Partitioning them](../decisions/server-storage.md) would bound it, at a third of the speed.
- An old row that is not cached is still read on the state machine's thread, as are the pages of a copy and of the scrub. At 2 MiB/s, a scrub of 20 GB takes three hours.
