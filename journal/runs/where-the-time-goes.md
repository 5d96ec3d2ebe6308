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

## After

One run of `f43f8bc9`, seed 6, for 170 core-hours. It has two syncs at the till, short turns, leases, fewer far copies, and far hosts. **Most sites were faster, but the busiest region was overloaded from the rush on, and the run FAILED its check.**
Some machines had older processors than in the first run, and the hypervisor took less. The server that was killed was 1, and not 2. So the two runs are no benchmark.

| sales, at all sites | leg, ms | floor | p50 | p90 | p99 |
| --- | --- | ---: | ---: | ---: | ---: |
| held: 82% | tap to answer | 10 | 24 | 37 | 207 |
| | answer to receipt | 22 | 58 | 144 | 7,956 |
| | receipt to gate | 10 | 16 | 39 | 280 |
| | **tap to gate** | **42** | **105** | **242** | **9,404** |
| claimed at the site: 7% | tap to answer | 32 | 125 | 392 | 48,152 |
| | **tap to gate** | **64** | **210** | **552** | **48,522** |
| claimed of the tour: 11% | tap to answer | 32 | 119 | 331 | 59,162 |
| | **tap to gate** | **64** | **200** | **492** | **59,386** |

| phase | half had finished | 90% | the last | the long tail |
| --- | ---: | ---: | ---: | ---: |
| a site's p50, ms | 109 | 147 | 324 | 177 |
| a site's p99, ms | 482 | 2,816 | 162,467 | 159,651 |

| % of the time while traffic ran | the median machine | 90% | the most |
| --- | ---: | ---: | ---: |
| servers' machines: computing | 18 | 22 | 27 |
| in the kernel | 21 | 25 | 26 |
| waiting for the disk | 2 | 2 | 2 |
| idle, waiting for messages | 52 | 61 | 63 |
| taken by the hypervisor | 4 | 11 | 33 |
| devices' machines: computing | 28 | 31 | 33 |
| in the kernel | 28 | 31 | 33 |
| idle | 36 | 43 | 49 |
| taken by the hypervisor | 5 | 15 | 32 |
| **a server's store thread, of one core** | **61** | **78** | **91** |
| of that: merging; seams; devices; cuts; sending | 25; 11; 10; 5; 4 | 36; 17; 16; 8; 5 | 45; 18; 24; 9; 5 |
| its log thread; its sync threads | 28; 15 | 32; 18 | 36; 21 |

In both runs, the rows of the kernel and of the sync threads add up their parts' percentiles.

| | before | after | limit |
| --- | ---: | ---: | ---: |
| violations | 0 | **110, and not at rest** | 0 |
| edits a second | **59,971** | **59,467** | 60,000 |
| the rush: winners' p99; losers', ms | **1,345; 1,190** | **4,010; 4,012** | 500; 100 |
| false refusals in trade; in the rush, % | **3.9**; 0 | **6.1; 26** | 1 |
| sales that were left pending | 28,197 | 92,469 | |
| lead changes; devices that changed servers | 59; 33,141 | 119; 51,248 | |
| device syncs for an action | 7.4 | 6.3 | |
| for each sale: servers' CPU, ms; writes, kB; links, kB | 3.1; 39; 9.2 | 3.0; 38; 12.7 | |

**Why the last were last: more work.** Sites 0 and 30 share servers 1 to 3, and server 1's store thread was 91% busy over the whole run. It lost only 10% of its time to starvation. Sites 15 and 25 came next, at 4 s, behind a thread that was 78% busy.

| site 0, by the time of the tap | a held sale's receipt, p50, ms | sales left pending |
| --- | ---: | ---: |
| 0 to 90 s | 85, rising to 124 | none but one |
| 90 to 165 s: the rush's 15 s, and a minute after | 1,000 to 3,700 | 5,000 to 8,600 in each 15 s |
| 180 to 240 s: server 1 was down until 210 s | 141 to 484 | none |
| 255 to 300 s, with no rush and no fault | 2,600 to 6,000 | 4,300 to 5,200 in each 15 s |

- **The overload lasts once it has begun, and it ended while server 1 was dead.** Two servers carried what three did not. So the region had the CPU, and the work was on the wrong server. Server 1 logged 635 slow turns, many with 100 ms of CPU, and server 3 logged 19. The leads went back to server 1 again and again.
- We suspect a loop: a claim that is not answered in 2 s becomes a pending sale, which costs more groups and is served behind live claims. That was not isolated.
- **Merging rose from 19 to 25% of the thread.** That is the third which far hosts add, although the processors differed too.
- Fewer far copies should have cut the servers' writes, and did not. On one machine they fell from 33 to 11 kB. A fourth state and whole pages on a real disk may explain that. It was not traced.

**The 110 violations** are 102 pending sales with no outcome, six items with 287 leaked units, one pair of reads that differed, and one decline that a final read lacked. Site 0 was still settling, and saved 434 edits after the final reads had begun. All those that the checker printed cite a final read, so they fit mere lag, but that is not proved. No rule about receipts, whole sales, causes or selling twice was broken. The record's 2 GB could not be kept.

## What stands in the way

1. **One thread for each server does all merging, deciding and sending,** and is 61% busy at the median while half of the machine idles. Merging a far host's scopes, which nobody waits for, should leave that thread first.
2. **A region's leads and devices gather on its first server.** A lead leaves a starved server, but not a full one, and it returns.
3. **Turns of 100 ms remain** on such a server. Which phase they are in is not known.
4. **The way to a second disk takes 58 ms at the median in both runs,** over a floor of 22. Inside the server it takes 22 ms, over a floor of 3.

## With a full server mended

**The question.** On a scaled copy the overload [now ends with its cause](../decisions/a-full-server.md), but that copy showed it only with a store that was slowed on purpose. Does it end at full size too, and what is then the longest leg?

One run of `eae9d8a0`, seed 6, on the same shape of cluster, for about 150 core-hours. **The rush no longer overloaded anything for long, but the death of a server in the busiest region did.** The hypervisor took more than in either earlier run: 13% from the median server, 17% from the median machine of devices, and 57% from the worst of each. So the lab says that the figures do not count, and the three runs are no benchmark.

| sales, at all sites | leg, ms | floor | p50 | p90 | p99 |
| --- | --- | ---: | ---: | ---: | ---: |
| held: 82% | tap to answer | 10 | 27 | 113 | 643 |
| | answer to receipt | 22 | 58 | 120 | 299 |
| | receipt to gate | 10 | 21 | 80 | 294 |
| | **tap to gate** | **42** | **127** | **288** | **906** |
| claimed at the site: 7% | **tap to gate** | **64** | **252** | **563** | **1,650** |
| claimed of the tour: 11% | **tap to gate** | **64** | **238** | **530** | **1,536** |

| phase | half had finished | 90% | the last |
| --- | ---: | ---: | ---: |
| a site's p50, ms | 136 | 179 | 206 |
| a site's p99, ms | 914 | 1,103 | 17,633 |

| % of the time while traffic ran | the median machine | 90% | the most |
| --- | ---: | ---: | ---: |
| servers' machines: computing; in the kernel | 15; 20 | 19; 23 | 23; 24 |
| idle; taken by the hypervisor | 48; 13 | 54; 38 | 66; 57 |
| devices' machines: computing; in the kernel | 27; 25 | 32; 30 | 39; 31 |
| idle; taken by the hypervisor | 27; 17 | 40; 45 | 46; 57 |
| **a server's store thread, of one core** | **49** | **64** | **78** |
| of that: merging; seams; devices; cuts; sending | 17; 8; 9; 5; 5 | 23; 15; 13; 9; 6 | 30; 19; 18; 10; 7 |

| | this run | limit |
| --- | ---: | ---: |
| violations | 0, **but not proven** | 0 |
| edits a second | **59,626** | 60,000 |
| the worst 5 s of a server's death, p99 | **129 s** | 1 s |
| the rush: winners' p99; losers', ms | **1,301; 1,427** | 500; 100 |
| false refusals in trade; in the rush, % | **5.2; 53** | 1 |
| sales that were left pending, apart from the two sites that were cut off | 16,124 | |
| for each sale: servers' CPU, ms; writes, kB; links, kB | 2.8; 37; 12.9 | |

**Not proven** means that two final reads failed, which left 5,700 sales and the count of leaked units unread. One office lost its connection for a moment, and the lab did not ask again. Why it lost that is not known. All that was read agreed.

**Why the last were last.** The four slowest sites are the four of the busiest region. Its server 2 was killed from 170 to 210 s, and its server 3 lost 63% of its time to the hypervisor.

| those four sites, by time | to 160 s, with the rush | 160 to 240 s | 240 to 300 s | after trade had stopped |
| --- | ---: | ---: | ---: | ---: |
| sales left pending | under 100 | 15,600 | 3 | |
| pending sales settled | under 100 | 1,900 | 6,100 | 7,500 |

- **The loop is gone.** The rush left next to nothing pending, and after 240 s new sales were answered again.
- **A region with one server dead and one starved cannot carry its load.** That lasted 25 s longer than the death.
- **Pending sales then drain at about 25 a second for each site,** so half waited until trade had stopped. So did half of those at one of the two sites that were cut off. We suspect that they are served behind live claims, and have not traced it.
- The median site's p99 is again the lab's: half of its slowest sales waited on one machine of devices.

What stands in the way is now, in order: how slowly pending sales settle under load, the one store thread, false refusals in a rush, and the 58 ms to a second disk, which no change has moved.

## Through gateways, with a region down

**The question.** Gateways have met a rush only beside six servers, and a region has been down only among twelve, with little data. At full size, does a rush through a gateway in each of ten regions meet the limits that the tills' rush missed? And when a region dies under the whole load, can its far hosts take its tills in on top of their own work, and do its servers catch up within 15 s? One machine cannot say, since it carries a sixth of the fleet, and these costs grow with each server's load. The smallest cluster that carries the fleet is that of the earlier runs.

`season-web.toml` is `season.toml` with those two changes: the region's minute takes the place of the server's 40 s. In an outage `fault_window_p99_ms` is at least the outage's length, since a site with no host shows nothing at its gates. So the same 1,000 ms are put on a new figure, which leaves those sites out.

### A try that never sold

The first try cost 121 core-hours, and ended in its set-up: none of the ten gateways was ready after 300 s. Without `--days`, a gateway copies every past day of its site before it serves, and a site has some five million sales. A scaled copy on 15 hosts of one machine had passed, since it had a thirtieth of that for each site. **The copy had shrunk the very thing that mattered.**

On one busy machine, with 1.5 million sales, a gateway took 187 s and 2.8 GB of disk to start. With `--days today` it took 2 s. The lab's tills and gates watch today alone, and now its gateways do too. The product's default is as it was.

### The run

One run, seed 6, on the same shape of cluster, for 148 core-hours. The product was that of `5bd5d1d7`, from before the change that ends pending sales of sold-out items sooner. The seed drew the busiest region, which was down from 170 to 230 s.
**That region was still behind when trade ended, and the run FAILED its check, because 117 pending sales settled during the final reads.** The lab says that the figures do not count: servers were starved, and only 98.3% of actions were issued on time.

| % of the time while traffic ran | the median machine | 90% | the most |
| --- | ---: | ---: | ---: |
| servers' machines: computing; in the kernel | 13; 19 | 17; 21 | 19; 23 |
| idle; **taken by the hypervisor** | 52; **13** | 57; **29** | 60; **41** |
| devices' machines: computing; in the kernel | 27; 24 | 32; 29 | 35; 30 |
| idle; **taken by the hypervisor** | 36; **10** | 45; **34** | 51; **48** |
| a server's store thread, of one core | 46 | 64 | 73 |

| | this run | limit |
| --- | ---: | ---: |
| violations | **101, and not at rest** | 0 |
| leaked units | 0 | 0 |
| edits a second | **58,970** | 60,000 |
| tap to gate at the worst site, p99; with denied sales counted | **70 s; 74 s** | 250 ms |
| the worst 5 s of the fault at a site that had hosts, p99, ms | **1,945** | 1,000 |
| the same from 5 s on, ms | **1,945** | 300 |
| the same at any site | 170 s | |
| a receipt in the dead region, p99 of the worst 5 s, ms | 3,373 | 5,000 |
| from its return until its last sale was at the gates, s | **80** | 15 |
| offline sales served, of those that were due, % | 96.6 | 95 |
| false refusals in trade; in the rush, % | **18.8**; 0 | 1 |
| the rush: seats sold, % | 100 | 100 |
| the rush: winners' p99; losers', ms | **3,539; 6,354** | 500; 100 |
| the rise of bystanders' p99, ms | -386 | 25 |
| metadata for each group, bytes | 22.4 | 32 |

Tap to gate leaves out only 5 s after a fault, so it has the rest of that region's recovery. The bystanders' limit was met only because the time before the rush was slow too.

| sales, at all sites | leg, ms | floor | p50 | p90 | p99 |
| --- | --- | ---: | ---: | ---: | ---: |
| held: 82% | tap to answer | 10 | 24 | 47 | 526 |
| | answer to receipt | 22 | 49 | 94 | 16,876 |
| | receipt to gate | 10 | 19 | 48 | 2,021 |
| | **tap to gate** | **42** | **100** | **215** | **25,755** |
| claimed at the site: 7% | **tap to gate** | **64** | **192** | **491** | **49,026** |
| claimed of the tour: 11% | **tap to gate** | **64** | **182** | **424** | **37,958** |

| phase | half had finished | 90% | the last |
| --- | ---: | ---: | ---: |
| a site's p50, ms | 104 | 133 | 177 |
| a site's p99, ms | 929 | 5,845 | 70,157 |

**The 101 violations are late declines, and no loss.** All 109,426 pending sales settled. But 117 did so after the 60 s that the lab waits, and the last 91 s after trade had stopped. All but one were declined as `sold_out`, and 79 were on one till of a site that had been cut off.

| violations | what the record shows |
| --- | --- |
| 78 pending sales with no outcome | Exactly 78 settled after their stall's final audit had been asked for. |
| 22 declines that a final read lacked | The five that the checker printed are of that till. Their audit was asked for just before they were saved. |
| one pair of digests that differed | A decline at that site was saved between the two requests. |

The lab's 60 s stay as they are: a sale that is pending so long in a quiet fleet is the store's fault.

**Why the last were last.**

| who | cause |
| --- | --- |
| the dead region's four sites, at 57 to 70 s | More work. Its servers served again 5 s after they started, with 64,000 confirmed and 51,000 pending sales of the outage to take in beside their usual load. Two store threads were about 70% busy over the whole run, and the third server was starved for 44% of it. New sales went on being left pending for 30 s more. Three quarters of all pending sales settled only after trade had stopped. |
| the median site, at 929 ms | The lab's machines. Three quarters of its slowest sales waited on the one that lost 48%. In the first 85 s, a sale from the median machine was at the first gate in 330 ms at p99. |
| the rush's losers | Two gateways of ten. One shared a slow machine, whose tills took 163 ms for what took others 24, and answered in 5.6 s at the median. The other began to ask its server again 6 s into the rush, got few answers, and said 503 until the end. Two of its servers lost 37 and 52% of their time. Why it stopped refusing by itself was not traced. Once the seats had gone, the median gateway refused in 2 ms, and in 150 ms at p99. |
| the rush's winners | All the seats went to customers of the first half second. Those who got one waited 1.5 s at p99, and the slow gateway's early refusals count with them. |

**The false refusals are of a few best-sellers.** One item has a quarter of them, and six have over half.

| time | share of them | what was refused |
| --- | ---: | --- |
| the first 40 s | 20% | mostly the one best-seller, as its last units went |
| 40 to 170 s, with the rush | 2% | |
| from the region's death to the end | 78% | mostly best-sellers that had sold out, with `none_now`, in every region |

The last kind starts with the outage and outlasts it. We infer that refunds made in the dead region could not be sold again until it had caught up. One such unit makes every later customer's refusal false.

**Also seen.**

- In the 10 s after the region's return, some 2,000 customers of other regions heard `sold_out` of an item that had a refunded unit with a receipt. The checker has no rule on that. A small cluster showed the same of a refund that was still parked, and [that is fixed](../bugs/sold-out-before-parked-refunds.md).
- The disk of server 1 filled during the final reads. It stopped, and served again a second later. No final read had to be repeated. The largest server had 17 GB of files.

**The answers.** Far hosts gave the dead region's tills their receipts in time. The region does not catch up in 15 s, or in 70, while it also trades: that is now the first thing in the way. A healthy gateway refuses a crowd in a few milliseconds, but the rush's limits were missed.

## The last build

**The question.** Pending sales of a sold-out item [now end although its refunds go on](../decisions/pending-amid-refunds.md), and [tills use less CPU](../decisions/what-a-till-does-twice.md). Does `season.toml` now come to rest and pass its check, and how long do sales wait after a server's death in the busiest region? One machine carries a sixth of the fleet, and showed that backlog only with its credit held down on purpose. The cluster has the same shape as before, and the seed is again 6.

One run of `fa3bc4f9`, without link-time optimisation, for 136 core-hours. The release has one later change, for devices with a full disk. **It came to rest and passed its check, and it missed every limit on time.** The hypervisor took 13% from the median server's machine, and up to 29%. It took 12% from the median machine of devices, and up to 39%. So the lab again says that the figures do not count.

| | the run before | this run | limit |
| --- | ---: | ---: | ---: |
| violations; leaked units | not proven | 0; 0 | 0; 0 |
| edits a second | **59,626** | 60,570 | 60,000 |
| the median site's tap to gate, p50; p99, ms | 136; **914** | 107; **730** | 250 |
| the worst site's | 206; **17,633** | 130; **2,048** | 250 |
| the worst 5 s of a server's death, p99, s | **129** | **13.3** | 1 |
| the rush: winners' p99; losers', ms | **1,301; 1,427** | **505; 377** | 500; 100 |
| the rise in others' p99 meanwhile, ms | | **90** | 25 |
| false refusals in trade; in the rush, % | **5.2; 53** | **3.2; 26** | 1 |
| offline sales served, of those that were due, % | | 97.3 | 95 |
| for each sale: servers' CPU, ms; writes, kB; links, kB | 2.8; 37; 12.9 | 2.6; 37; 12.7 | |

The earlier run lost more to the hypervisor, and one server of the busiest region was starved in it. So these two runs do not say what the changes gained. Their own entries have the alternating runs.

| sales, at all sites | leg, ms | floor | p50 | p90 | p99 |
| --- | --- | ---: | ---: | ---: | ---: |
| held: 83% | tap to answer | 10 | 24 | 45 | 393 |
| | answer to receipt | 22 | 49 | 87 | 260 |
| | receipt to gate | 10 | 19 | 47 | 310 |
| | **tap to gate** | **42** | **101** | **175** | **954** |
| claimed at the site: 7% | **tap to gate** | **64** | **190** | **374** | **1,351** |
| claimed of the tour: 10% | **tap to gate** | **64** | **182** | **344** | **1,333** |

| % of the time while traffic ran | the median machine | 90% | the most |
| --- | ---: | ---: | ---: |
| servers' machines: computing; in the kernel | 15; 20 | 18; 22 | 20; 23 |
| idle; taken by the hypervisor | 50; 13 | 61; 21 | 64; 29 |
| devices' machines: computing; in the kernel | 26; 25 | 30; 29 | 34; 32 |
| idle; taken by the hypervisor | 36; 12 | 49; 24 | 55; 39 |
| a server's store thread, of one core | 48 | 65 | 66 |

**Why the last were last.** At the four slowest sites, every sale of the slowest 1% waited on one machine of devices, which lost 38% of its time. So did 85% of the median site's. The worst sites are no longer the busiest region's, and no store thread was over two thirds busy.

That does not mean that a quiet fleet would meet 250 ms. A claimed sale's p90 is 344 to 374 ms, and one sale in six claims. In the first 85 s, before any fault, the p99 over all sites was 360 to 540 ms in the slices that we read. The 13 s after the server's death were not traced.

Over a third of the false refusals in trade are of one best-seller, in the first 30 s, as its last units went. The rest are of other items as they ran out.

**What stands in the way** is, in order: a large region's catching up after an outage, claims, false refusals as an item runs out, and the 49 ms to a second disk. No run has had machines to itself.
