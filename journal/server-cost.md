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
| [A layer](../crates/server/src/storage/layer.rs) over RocksDB, filed in key order by another thread | 35% | about 23% | The store's share of the profile, on the state machine's thread |
| Decoding only the groups for hosted scopes, and not reading a fresh batch back | | | Not measured alone. Otherwise each of 30 servers decodes every sale. |
| Buffered appends to the logs | | | Not measured alone. It was a system call for every batch of every lane. |
| Devices' messages gather for up to 2 ms on a busy server | | | Not measured alone |
| [Bundles](../crates/server/src/lanes/spread.rs) for peers outside a server's circle | 1,850, 2,109 us | 1,668, 1,777 us | 18 servers, 3,600 sales/s. Tap-to-gate p99 went from 45 and 41 ms to 46 and 42. |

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

## Large data
We could try only a small case: 0.88 GB of live data on each of three servers (0.29 GB on disk), each in a cgroup of 700 MB. It was filled at 11,900 sales/s
with no write stall, and then held 2,000 sales/s with a p99 of 47 ms. A server peaked at 518 MB. A restart after SIGKILL served in 1.1 s, and a rebuild from
empty took 21 s, or 42 MB/s, with nothing else going on. The files fitted the page cache, so this says nothing of cold reads. The rest is reasoned:

- Filters and indexes are held outside the cache, so a new row reads the disk only on a false positive. That takes about 1% of the live data in memory,
  with no upper bound, and an open file for every 64 MB. [Partitioning them](server-storage.md) would bound it, at a third of the speed.
- An old row that is not cached is still read on the state machine's thread, as are the pages of a copy and of the scrub. At 2 MiB/s, a scrub of 20 GB takes three hours.
- A copy has one answer in flight. At 42 MB/s, 20 GB takes 8 minutes, and a round trip of 2 ms would make that 10.5. So an answer is now two pages.
  A copy from another region wants a larger `page_bytes`.
