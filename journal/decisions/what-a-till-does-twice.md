# A till's second sync, and its lookups

**The problem.** `peak.toml` fills a machine of 32 cores, so its times follow the CPU of each action. Gates had 10.8 cores, tills 8.8, servers 5.6 and the lab 3.6.
The profile of a device is flat, but a trace of one till's system calls was not. After most cuts it wrote 512 more bytes, and synced again.

## What was kept

**A watched refund is remembered in its cut's own write.** A desk [remembers](what-a-gate-remembers.md) each ending that it is shown, so that no restore makes it pay again. Ticketing wrote that memo when a live query delivered the row, which is just after the cut's sync.
So each refund or upgrade cost a sync at each of a stall's eight tills, and the app's event waited for that. The device now writes the memo with the cut, and ticketing finds it there.

| option | verdict |
| --- | --- |
| Remember no row that a live query delivers, since a held shape is remembered anyway. | Reasoned only. A desk that stopped watching before a restore would pay again. |
| Write the memo as before, and let it wait for the next sync. | Reasoned only. A kill in that second would lose what had been shown. |
| **Write it with the cut.** | Chosen. It is durable when the row is shown. A cut that switches a shape still goes the old way. |

By itself that took the tills' syncs for each action from 2.47, 2.46 and 2.45 to 2.16, 2.16 and 2.14. Those are from the runs below, in which the other change alters no sync.

**Every device keeps 256 kB of unpacked blocks,** in the cache that [gateways](a-rush-through-a-gateway.md) had. A sale, its upload and its echo each asked SQLite for a few records, mostly absent ones.
By itself that took reads of the database from 4.9% of the devices' samples to 0.3%, in one profile each of 200 devices. Those databases were nearly empty. With 200,000 rows, in three alternating rounds on a busy machine:

| CPU | no cache | 256 kB |
| --- | ---: | ---: |
| a lookup among eight keys, µs | 4.2; 5.3; 4.2 | 0.5; 0.3; 0.3 |
| a lookup of any key, µs | 6.6; 9.2; 6.6 | **10.9; 10.8; 7.9** |
| a scan of all, ms | 50; 66; 50 | 71; 52; 50 |

So a miss is dearer, since its block is copied once more.

## Both together

`peak.toml --own-disks`, cut to 30 s with no past sales, on an otherwise idle AMD EPYC with 32 virtual cores and without LTO. The builds took turns, on seeds 8834291 to 8834293, and no run had a violation. Servers were short of CPU for 12 to 15% of each run, so the times are the machine's.

| | `43316623` | with both | limit |
| --- | ---: | ---: | ---: |
| all tills' cores | 8.88; 8.77; 8.59 | 7.62; 7.78; 7.71 | |
| all gates' cores | 11.05; 10.69; 10.84 | 10.64; 10.55; 10.61 | |
| a sale from the assortment at the till, p50, ms | 28.0; 28.4; 27.4 | 25.0; **25.4; 25.8** | 25 |
| tap to gate, p50, ms | 87.0; 86.9; 85.0 | **80.4; 81.8; 83.0** | 75 |
| tap to gate, p99, ms | 188; 197; 158 | **168; 190; 156** | 125 |
| devices' syncs for an action | 6.21; 6.27; 6.32 | 6.20; 6.13; 6.07 | 7 |
| a device's memory, MB | 5.1; 5.2; 5.2 | 5.0; 5.1; 5.1 | 12 |
| servers' CPU for each sale, µs | 1,539; 1,578; 1,482 | 1,513; 1,593; 1,489 | |

**The limits on time are still missed,** and the p99 has not clearly moved. Gates synced a little more often once they had the CPU to.

## What is left

**Ten of the milliseconds since 0.2.0 are no waste.** That release [uploaded a sale between its two syncs](upload-after-the-witness.md), which could lose track of one and was undone. Its 66 ms would now be about 76.

**A gate pays mostly for each cut,** and gets about 66 a second, since [hurried sales](the-path-of-a-claim.md) are frequent at a busy site. Of its samples, 13% are changes of thread, 7% put rows in the map of recent changes, 6% check that its files were not replaced, and 16% make the app's events.
Without hurry it would get about a quarter fewer cuts, but hurry is worth 15 ms of the p99. That trade was not measured on a full machine.

**A server's wait from an upload to its receipt** is 9 ms at this peak. The beat accounts for about 5, and the neighbour's round trip and sync for 3. At full size it is 22, with a store thread that is half busy and a hypervisor that takes an eighth. Nothing here reproduced that.

**Thirty servers' CPU** is flat too. In one starved run of `saturate` at 3,000 sales a second, the logs' threads had 51% of it and the stores' 34%.

| part | % of the servers' samples |
| --- | ---: |
| the logs' system calls, mostly for peers' sockets | 9 |
| merging and filing rows | 7 |
| compressing and decompressing chains | 5 |
| the same for gossip and other messages | 5 |
| the log's tick, placement, parking and retention | 6 |
| passing over deferred causes at each seal | 2 |

None of those is worth a tenth, so none was changed, and the limit of 2.0 ms stays missed.

**Thirty servers' writes on a real disk,** by each thread's counters over 10 s of one starved run at 2,000 sales a second:

| kB for each sale | handed to the kernel | counted by it |
| --- | ---: | ---: |
| lane logs | at least 6.1 | 10.7 |
| seams' logs | 1.7 | 3.4 |
| RocksDB | 3.1 | 3.1 |

Each sync makes the kernel count about 3 kB more than was appended, since it writes the last page again. That is a third of these 17 kB, and tmpfs does not show it. The 37 kB at full size may have the rest from compacting 200 GB, which this run had no data to show.

## What was guessed wrong

- That the checks for replaced files were the thing to remove, since they are most of a sync's system calls. The half that could safely go is worth under 2% of a gate.
- That the seams' sync was dear, since it lists a directory each time. That is under 1% of a server.
