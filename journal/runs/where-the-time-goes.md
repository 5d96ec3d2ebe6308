# Where the time goes at full size

**The question.** With 18,000 devices, 30 servers and 200 GB, how far is each leg of a sale from its floor, what are the machines doing meanwhile, and why are the last sites last? One machine of 32 cores carries a sixth of that fleet, and no earlier run at this size kept the servers' own clocks. The first run is before the work on the till, the rush and the region. The second is after it, on the same shape of cluster.

Each run is `season.toml` as it is, with no link-time optimisation. Each server had a virtual machine of 6 cores and a real disk, with `--server-cores 0-3`. The devices had own disks, on 36 machines of 8 cores. `seamline-lab times RECORD` prints the tables.

**How the floor is counted.** A held sale needs one sync at the till (10 ms), a round trip to a server and from there to a second disk (22 ms), and one sync at the gate (10 ms). A claim adds one more such round trip, if its seam is in the region. CPU counts as nothing. So the floor is 42 ms, and 64 with a claim. One sale in six claims, so the floor of the p99 is also 64.

## Before

One run of `284bf30a`, seed 6, for 184 core-hours. It kept every promise, and missed eight limits. **The median site's p50 was 139 ms and its p99 790, which is 3 and 12 times the floor.** The worst site's p99 was 3,640 ms.

| sales, at all sites | leg, ms | floor | p50 | p90 | p99 |
| --- | --- | ---: | ---: | ---: | ---: |
| held: 82% | tap to answer | 10 | 37 | 110 | 563 |
| | answer to receipt | 22 | 58 | 131 | 411 |
| | receipt to gate | 10 | 17 | 56 | 220 |
| | **tap to gate** | **42** | **131** | **292** | **830** |
| claimed at the site: 7% | tap to answer | 32 | 145 | 424 | 1,264 |
| | **tap to gate** | **64** | **240** | **585** | **1,557** |
| claimed of the tour: 11% | tap to answer | 32 | 134 | 378 | 1,217 |
| | **tap to gate** | **64** | **226** | **537** | **1,510** |

| phase | half had finished | 90% | the last | the long tail |
| --- | ---: | ---: | ---: | ---: |
| a site's p50, ms | 139 | 182 | 234 | 52 |
| a site's p99, ms | 790 | 1,198 | 3,640 | 2,442 |

The hosts meet after loading (472 s) and after the final reads (234 s), so those phases of the lab have no spread.

| % of the time while traffic ran | the median machine | 90% | the most |
| --- | ---: | ---: | ---: |
| servers' machines: computing | 17 | 21 | 25 |
| in the kernel, mostly sending, syncing and waking | 21 | 23 | 25 |
| waiting for the disk | 2 | 3 | 6 |
| idle, waiting for messages | 46 | 61 | 73 |
| taken by the hypervisor | 11 | 27 | 37 |
| devices' machines: computing | 27 | 37 | 48 |
| in the kernel | 26 | 32 | 37 |
| idle | 29 | 41 | 45 |
| taken by the hypervisor | 11 | 43 | 55 |
| **a server's store thread, of one core** | **55** | **69** | **80** |
| of that: merging; seams; devices; cuts; sending | 19; 11; 9; 5; 5 | 25; 15; 13; 8; 7 | 28; 19; 17; 10; 7 |
| its log thread; its sync threads | 38; 16 | 42; 19 | 52; 21 |

| a mean wait inside a server, ms | floor | the median server | 90% | the most |
| --- | ---: | ---: | ---: | ---: |
| a sync of the lanes | | 1.1 | 2.8 | 4.3 |
| from an upload to its receipt | 3 | 22 | 57 | 99 |
| from a claim to its answer | 3 | 55 | 125 | 213 |
| from a merge to its cut | 0 | 11 | 11 | 12 |

**Why the last were last.**

| site | p99, ms | cause |
| --- | ---: | --- |
| 30 and 0 | 3,640; 2,203 | More work on a slower machine. They share servers, and the first of those had a store thread that was 80% busy, and starved for 45% of the time. |
| 36 | 1,535 | A slower machine. Two of its servers were starved for 68 and 62% of the time, and 76% of its slowest sales waited for rights. |
| 9, and the median site | 1,235; 790 | A slower machine of devices. Of their slowest 1%, 70 and 55% waited on the one host that lost 45% of its cores. |

**What follows.** The servers' machines are half idle, but one thread on each is over half busy, so stolen time fills it. So that thread needs less to do, and a lead must leave a starved server. Half of all CPU is the kernel's, on servers and devices alike, so fewer syncs, sends and wake-ups count for more than faster code. The median site's p99 is the lab's: each machine has a thirty-sixth of every site's devices, so the worst one sets it.
