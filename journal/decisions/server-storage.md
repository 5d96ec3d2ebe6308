# The server's storage engine

## The problem
One thread merges every group of the scopes that a server hosts. A merge reads a row and writes it back, and most of a
sale's rows are new, so most reads are misses. The state must outgrow memory, give snapshots for catch-ups and detached reads,
and never stall that thread for long, since receipts wait behind it. It needs no durability of its own: the lane log is its redo log.

## What we measured
A throwaway program, not kept, wrote a million sales from one thread, 100 to an atomic write, with no syncs. A sale was five
reads and five writes: three new 120-byte rows under random keys, one of 2,000 counters and one of 18,000 marks. Each line is one
run of at most 60 s, on a 32-core machine that others were compiling on. Caches were 128 MiB, and SQLite's 256 MiB.

| engine | sales/s | p99 of a write | worst | CPU seconds |
| --- | --- | --- | --- | --- |
| **RocksDB, no WAL, bloom filters on files and memtables** | **55,600** | **2.6 ms** | **7 ms** | **24.6** |
| the same, with its WAL | 53,800 | 2.4 ms | 4 ms | 25.2 |
| filters on files only | 43,700 | 3.8 ms | 5 ms | 30.9 |
| partitioned filters and indexes | 37,200 | 4.9 ms | 13 ms | 34.8 |
| no filters | 17,500 | 11.0 ms | 16 ms | 64.5 |
| fjall 3.1, default keyspace options | 27,300 | 4.8 ms | 412 ms | 43.2 |
| SQLite, WAL, `synchronous=normal` | 7,300 | 29.5 ms | 50 ms | 38.3 for 438,300 sales |

fjall and SQLite were not tuned, so this is fairer to RocksDB than to them. All the data fitted the page cache.

## The choice
RocksDB, in one column family, with both filters and without its WAL. [Later](../runs/server-cost.md), a layer of our own took over from its memtables,
and the filters left the cache.
The logs are plain append-only files, synced on their own threads, so a compaction never sits inside a receipt's sync call.

## Wrong guesses
- We expected dropping the WAL to be the large saving. It was 3%, which one run cannot tell from noise. The filters were worth
  a factor of three. The WAL stays off because it would write every row once more for nothing, not for speed.
- Partitioned filters are the usual advice for bounded memory. They cost a third of the throughput here, so they are off.
  Whole filters take 1.25 bytes a key of the 256 MiB cache, so measure again at a hundred million rows a server.

## What it costs
- A C++ compiler, libclang and a long first build. So there is one profile for everything, and the simulator builds without it.
- After a crash the state is as old as its last flush, and the server replays the log from there before it serves.
- A failed sync stops the server, because Linux may have dropped the bytes and would report success the second time. For the same
  reason a start drops the log's cached pages before reading it. That step is reasoned, not tested: we have no device that fails a sync.
