# Full size at 0.5.0, before the work on its limits

**The question.** Release 0.5.0 has never run at size. Does `season.toml` still come to rest and pass its check? With half as many machines again for the devices, so that the run measures the store, which leg misses each limit? And where do the 13 s after a server's death go? One machine of 32 cores carries a sixth of the fleet, and its scaled copy of that death shows only 2 to 3 s. The cluster is the smallest that gives the devices that room: 54 machines of 8 cores, and one of 8 for each of the 30 servers.

One run of `064f7616`, seed 6, without link-time optimisation, for 190 core-hours. Servers had real disks and `--server-cores 0-5`. Every server's meters were read each second, and its store thread was sampled by `perf`, which cost it a little. Traffic between machines went through tunnels on the same cores.

**It came to rest in 4.5 s, FAILED its check with 8 leaked units, and missed every limit on time.** Those units were [most likely in motion](../bugs/fleet-1-units-in-motion-taken-for-leaked.md). The hypervisor took 4% from the median server's machine, and up to 22%. It took 8% from the median machine of devices, and 64 and 66% from two. One server was starved for 39% of the time, so the lab says that the figures do not count.

| | [just before 0.4.0](where-the-time-goes.md#the-last-build), on fewer machines | this run | limit |
| --- | ---: | ---: | ---: |
| violations; leaked units | 0; 0 | **1; 8** | 0; 0 |
| edits a second | 60,570 | 61,217 | 60,000 |
| tap to gate at the worst site, p99, ms | **2,048** | **937** | 250 |
| the worst 5 s of a server's death, p99, ms | **13,300** | **1,033** | 1,000 |
| the rush: winners' p99; losers', ms | **505; 377** | **543; 408** | 500; 100 |
| the rise in others' p99 meanwhile, ms | **90** | **168** | 25 |
| false refusals in trade; in the rush, % | **3.2; 26** | **2.1; 3.7** | 1 |
| of those, with a unit that lay idle, % | | 0.04; 0 | |
| offline sales served, of those that were due, % | 97.3 | 97.2 | 95 |
| for each sale: servers' CPU, ms; writes, kB; links, kB | 2.6; 37; 12.7 | 2.6; 38; 12.4 | |

The machines differed, so the two columns are no benchmark.

## Where the time went

The floor is counted [as before](where-the-time-goes.md): the syncs and the round trips, with no CPU. The last column has only the tills on the 15 machines that lost 5% or less, and ends at the first gate. It stands beside the lab's figures, and replaces none.

| sales, at all sites | leg, ms | floor | p50 | p90 | p99 | quiet machines: p50; p99 |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| held: 83% | tap to answer | 10 | 23 | 40 | 230 | 23; 36 |
| | answer to receipt | 22 | 43 | 62 | 119 | 41; 93 |
| | receipt to gate | 10 | 20 | 49 | 176 | 8; 36 |
| | **tap to gate** | **42** | **92** | **148** | **388** | 74; 122 |
| claimed at the site: 7% | tap to answer | 32 | 90 | 191 | 486 | |
| | **tap to gate** | **64** | **161** | **277** | **617** | |
| claimed of the tour: 10% | tap to answer | 32 | 87 | 161 | 476 | |
| | **tap to gate** | **64** | **156** | **254** | **613** | all claims: 135; 300 |

| phase | half had finished | 90% | the last | the long tail |
| --- | ---: | ---: | ---: | ---: |
| a server's loading, s | 245 | 280 | 336 | 56 |
| a site's p50, ms | 97 | 107 | 114 | 7 |
| a site's p99, ms | 382 | 518 | 937 | 419 |
| the same from quiet machines | 212 | 292 | 333 | 41 |

The final reads took 183 s, of which the root's two stock reports were 125.

| % of the time while traffic ran | the median machine | 90% | the most |
| --- | ---: | ---: | ---: |
| servers' machines: computing | 12 | 15 | 16 |
| in the kernel's calls; in interrupts, mostly the network's | 13; 3 | 15; 4 | 16; 4 |
| waiting for the disk; for messages | 1; 66 | 2; 71 | 2; 73 |
| taken by the hypervisor | 4 | 10 | 22 |
| devices' machines: computing; in the kernel's calls | 20; 16 | 24; 20 | 27; 21 |
| idle; taken by the hypervisor | 49; 8 | 61; 36 | 70; 66 |
| **a server's store thread, of one core** | **52** | **61** | **68** |
| of that: merging; seams; devices; cuts; sending | 19; 8; 8; 6; 4 | 23; 14; 11; 8; 4 | 28; 15; 12; 9; 4 |
| its log thread; its feed thread | 29; 16 | 34; 20 | 35; 23 |

| a mean wait inside a server, ms | floor | the median server | 90% | the most |
| --- | ---: | ---: | ---: | ---: |
| in the store's inbox | 0 | 0.9 | 1.5 | 2.2 |
| a sync of the lanes | | 0.7 | 1.1 | 1.6 |
| from an upload to its receipt | 3 | 13 | 17 | 35 |
| from a claim to its answer | 3 | 29 | 59 | 99 |
| from a merge to its cut | 0 | 10 | 10 | 11 |

In calm trade, 32% of the store thread's samples were in merging, 17 in seams, 10 in devices' messages, 9 in cuts and 4 in unpacking batches. A server with no devices and no leads was still 29% busy. Gates used 72 cores, tills 52, servers 35 and the lab 31.

## Why the last were last

| who | cause |
| --- | --- |
| the median site, at 382 ms | Slower machines. The two that lost two thirds have 3.7% of every site's devices, which is more than a p99 leaves out. One of them had 43% of that site's slowest sales. |
| sites 30 and 0, at 937 and 769 ms | A slower machine. Their server 3 lost 60% from 228 s on. Its leads left in 3 s. But its 594 devices stayed for 10 s, and then left at about 25 a second, while its receipts took 150 to 590 ms. |
| the rush's losers | Slower machines. On quiet ones their p99 was 48 ms. |
| the rush's winners | Waiting for others. All the seats went to taps of the first 250 ms, which were answered in 350 ms at the median. |

**The 13 s after a server's death did not recur.** Within a second, the two neighbours had welcomed all 1,757 devices and led four of the five seams. We do not know whether the build or the machines made that difference.

| sales of that region, by the time of the tap after 170.0 s; the kill came at 170.2 | 0 to 0.25 s | to 0.5 | to 0.75 | to 1 | to 1.25 |
| --- | ---: | ---: | ---: | ---: | ---: |
| a claim's answer, p50, ms | 940 | 720 | 360 | 240 | 179 |
| from the answer to the receipt, p50 | 480 | 210 | 150 | 85 | 70 |
| tap to the first gate, p99 | 1,269 | 1,045 | 712 | 598 | 333 |

It struck a whole region, since **leads and devices herd**. A spell of stolen time empties a server, and its probation keeps it empty for minutes. Five servers had under 30 devices in the second minute, and both neighbours of the one that died had four. When that one came back it merged 16,000 to 19,000 groups a second for 10 s, and was handed leads before it had finished.

**A site's return was the heaviest event.** The two sites' 22,244 pending sales all settled within 10 s. But in 20 s their regions' servers took some 200,000 more claims than usual, most of them after those sales had settled. A far host merged the backlog for 5 s in turns of 100 ms, and its own tills' receipts took 400 to 550 ms meanwhile.

**Four fifths of the false refusals in trade were of one best-seller,** from 5 to 21 s. It had sold out, and 17 to 140 refunds a second kept some unit always on its way back. They ended when the refunds thinned.
