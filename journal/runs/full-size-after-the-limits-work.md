# Full size, after the work on its limits

Both runs follow [that of 0.5.0 before this work](full-size-at-0.5.0.md). One machine of 32 cores carries a sixth of the fleet, and each cost below grows with a server's load. The cluster is again the smallest that gives the devices room: 54 machines of 8 cores, and 30 more for the servers. Two machines that lost two thirds of their time set that run's p99. So this time twelve more are started, all bear a load for 20 s, and the twelve that lose most are given back before the servers start. The runs are without link-time optimisation, on seed 6, and were sampled as that one was. Their machines differed, so no two of them are a benchmark.

## Through gateways, with a region down

**The question.** The one run of `season-web.toml` failed its check, and its region needed 80 s to catch up. Merging now uses several threads, and couriers stand by. Does the run come to rest and pass? Is the region's last sale at the gates within 15 s of its return, and if not, what does it wait for?

One run of `93461324`, for 235 core-hours. **It came to rest after 56 s of the 60 allowed, and FAILED its check with 15 leaked units.** Those [were in motion](../bugs/fleet-1-units-in-motion-taken-for-leaked.md): each had another holder in each of three reports. The seed again drew the busiest region, from 170 to 230 s.

The hypervisor took 5% from the median server's machine, and up to 19%. It took 8% from the median machine of devices, and up to 53%, although none had lost over 21% in the trial. One server was starved for 30% of the time, so the lab says that the figures do not count.

| | [the run before](where-the-time-goes.md#through-gateways-with-a-region-down) | this run | limit |
| --- | ---: | ---: | ---: |
| violations; leaked units | **101**; 0 | **1; 15** | 0; 0 |
| edits a second | **58,970** | **59,488** | 60,000 |
| tap to gate at the worst site, p99; with denied sales counted, s | **70; 74** | **41; 42** | 0.25 |
| the worst 5 s of the fault at a site that had hosts, p99, ms | **1,945** | **3,383** | 1,000 |
| the same from 5 s on, until the region's return, ms | **1,945** | **1,037** | 300 |
| a receipt in the dead region, p99 of the worst 5 s, ms | 3,373 | 2,829 | 5,000 |
| from its return until its last sale was at the gates, s | **80** | **59** | 15 |
| offline sales served, of those that were due, % | 96.6 | 96.0 | 95 |
| false refusals in trade; in the rush, % | **18.8**; 0 | **14.8**; 0 | 1 |
| of those in trade, with a unit that lay idle, % | | 12.8 | |
| the rush: winners' p99; losers', ms | **3,539; 6,354** | 433; **255** | 500; 100 |
| the rise of bystanders' p99, ms | -386 | 24 | 25 |
| final reads that were repeated | 0 | **8** | 0 |

| sales, at all sites | leg, ms | floor | p50 | p90 | p99 |
| --- | --- | ---: | ---: | ---: | ---: |
| held: 82% | tap to answer | 10 | 23 | 32 | 84 |
| | answer to receipt | 22 | 45 | 66 | 403 |
| | receipt to gate | 10 | 17 | 40 | 3,571 |
| | **tap to gate** | **42** | **90** | **125** | **9,321** |
| claimed at the site: 7% | **tap to gate** | **64** | **161** | **263** | **24,486** |
| claimed of the tour: 11% | **tap to gate** | **64** | **159** | **237** | **20,135** |

| phase | half had finished | 90% | the last | the long tail |
| --- | ---: | ---: | ---: | ---: |
| a server's loading, s | 262 | 321 | 362 | 41 |
| a site's p50, ms | 94 | 104 | 109 | 5 |
| a site's p99, ms | 252 | 371 | 40,729 | 40,358 |

| % of the time while traffic ran | the median machine | 90% | the most |
| --- | ---: | ---: | ---: |
| servers' machines: computing; in the kernel's calls; in interrupts | 12; 13; 3 | 16; 16; 4 | 18; 17; 4 |
| waiting for the disk; for messages | 1; 64 | 2; 74 | 3; 76 |
| taken by the hypervisor | 5 | 8 | 19 |
| devices' machines: computing; in the kernel's calls | 18; 16 | 20; 18 | 28; 21 |
| idle; taken by the hypervisor | 55; 8 | 64; 26 | 68; 53 |
| **a server's store thread, of one core** | **48** | **64** | **72** |
| of that: merging; seams; devices; cuts; sending | 16; 10; 8; 5; 3 | 21; 14; 12; 8; 4 | 25; 18; 13; 9; 4 |
| the hands that merge beside it | 3 | 10 | 17 |

**Why the last were last: more work, on the store's thread.** The four slowest sites are the dead region's, and its servers were hardly starved. They served 6 s after they started, with 65,000 confirmed and 76,000 pending sales to take in. Their store threads were then 87 to 98% busy for a minute. **But merging was only a fifth of that, and is no longer what the region waits for.**

| from 240 to 268 s | server 1 | server 2 | server 3 |
| --- | --- | --- | --- |
| groups merged a second | 8,800 to 12,600 | 8,000 to 16,700 | 6,900 to 12,100 |
| merging, % of the thread | 17 to 22 | 21 to 29 | 12 to 18 |
| its largest phase, % | upkeep, 38 to 49 | devices, 26 to 36 | seams, 43 to 52 |
| what that was | `Lookout::advance`, which seeks a device's next parked row in RocksDB: 35% of the samples | uploads and claims | It led all four sites' seams until 280 s. |

- **Server 3 was last.** It had 1,035 devices and every site's lead. Its backlog stayed at 9,000 to 22,000 groups until 279 s, while the others' had gone by 260 s. The leads moved at about 280 s, and it had gone 7 s later.
- Half of the outage's sales were at the gates 13 to 32 s after the return, by site.
- Half of the region's pending sales settled after 295 s, and the last at 323 s. Each server took up to 9,900 claims a second meanwhile, at about 105 ms each.
- The fleet then needed until 356 s to pass the lab's tests of rest. We did not trace which of them waited.
- **False refusals began with the outage, and lasted until trade ended.** Nearly nine in ten were of a unit that lay idle. Five best-sellers had over a third of them. We infer that those units were the dead region's.
- The 3,383 ms were at the moment of the return, at two sites of another region, and were not traced.
- The losers' 255 ms are two gateways whose machines lost 41 and 42% during the rush. Seven of the ten refused within 65 ms at p99. No customer got a 503.

**After trade, [four servers filled their disks](../bugs/fleet-2-an-outage-rewrites-the-state.md).** That caused the repeated reads.

## With a server's death

**The question.** Does `season.toml` pass its check, now that the lab reads items that moved a third time? Do spare connections bring a server's death under 1 s? With no machine that loses most of its time, which limits does the store itself still miss?

One run of `107d76ce`, for 220 core-hours. Its lab asked the tills after every six items that had moved. **It came to rest in 3 s, and passed its check. It met the limit on a server's death, and missed those on tap to gate, on the rush and on false refusals.** The server that died was 1, of the busiest region.

Choosing machines did not give quiet ones: none had lost over 24% in the trial. In the run the hypervisor took 9% from the median server's machine, and up to 32%. It took 11% from the median machine of devices, and up to 60%. One server was starved for 56% of the time, so the lab says that the figures do not count.

| | [before this work](full-size-at-0.5.0.md) | this run | limit |
| --- | ---: | ---: | ---: |
| violations; leaked units | **1; 8** | 0; 0 | 0; 0 |
| edits a second | 61,217 | 60,702 | 60,000 |
| tap to gate at the worst site, p99; with denied sales counted, ms | **937; 950** | **778; 793** | 250 |
| the worst 5 s of a server's death, p99, ms | **1,033** | 874 | 1,000 |
| the rush: winners' p99; losers', ms | **543; 408** | **700; 292** | 500; 100 |
| the rise in others' p99 meanwhile, ms | **168** | -112 | 25 |
| false refusals in trade; in the rush, % | **2.1; 3.7** | **3.2; 23** | 1 |
| of those, with a unit that lay idle, % | 0.04; 0 | 0.05; 0 | |
| offline sales served, of those that were due, % | 97.2 | 96.9 | 95 |
| lead changes; devices that changed servers | 116; 40,021 | 161; 104,022 | |
| for each sale: servers' CPU, ms; writes, kB; links, kB | 2.6; 38; 12.4 | 2.6; 39; 12.7 | |

A rise below zero says only that other times were slower than the rush. The last column below has the tills of the 11 machines that lost 5% or less, and ends at the first gate.

| sales, at all sites | leg, ms | floor | p50 | p90 | p99 | quiet machines: p50; p99 |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| held: 83% | tap to answer | 10 | 23 | 39 | 190 | 23; 37 |
| | answer to receipt | 22 | 49 | 76 | 138 | 47; 116 |
| | receipt to gate | 10 | 18 | 46 | 142 | 9; 33 |
| | **tap to gate** | **42** | **97** | **148** | **344** | 81; 143 |
| claimed at the site: 7% | tap to answer | 32 | 102 | 186 | 518 | |
| | **tap to gate** | **64** | **177** | **285** | **662** | |
| claimed of the tour: 10% | tap to answer | 32 | 101 | 174 | 436 | |
| | **tap to gate** | **64** | **176** | **274** | **571** | all claims: 153; 347 |

| phase | half had finished | 90% | the last | the long tail |
| --- | ---: | ---: | ---: | ---: |
| a server's loading, s | 266 | 306 | 329 | 23 |
| a site's p50, ms | 101 | 111 | 119 | 8 |
| a site's p99, ms | 394 | 452 | 778 | 326 |
| the same from quiet machines | 235 | 263 | 736 | 473 |

| % of the time while traffic ran | the median machine | 90% | the most |
| --- | ---: | ---: | ---: |
| servers' machines: computing; in the kernel's calls; in interrupts | 12; 13; 3 | 15; 16; 4 | 19; 18; 4 |
| waiting for the disk; for messages | 2; 59 | 2; 66 | 2; 71 |
| taken by the hypervisor | 9 | 25 | 32 |
| devices' machines: computing; in the kernel's calls | 18; 15 | 23; 18 | 32; 22 |
| idle; taken by the hypervisor | 50; 11 | 62; 30 | 67; 60 |
| **a server's store thread, of one core** | **46** | **60** | **71** |
| of that: merging; seams; devices; cuts; sending | 17; 7; 7; 5; 3 | 19; 15; 12; 8; 4 | 20; 21; 16; 10; 4 |
| the hands that merge beside it | 3 | 6 | 13 |

Inside the median server, an upload waited 18 ms for its receipt and a claim 33 ms for its answer, against 13 and 29 before. Syncs were slower too, at 1.0 ms against 0.7. So this run cannot say whether the build or the machines did that.

**Why the last were last.**

| who | cause |
| --- | --- |
| sites 10 and 20, at 778 and 764 ms | A slower machine. Their server 3 lost 60% from 145 s on, and its receipts took 400 to 600 ms. All 777 of its devices had left within 5 s, where before they took over 20. But 5 s are 2% of the run, so they still set the p99. |
| the median site, at 394 ms | Slower machines of devices, and claims. 29% of its slowest sales waited on the machine that lost 60%. |
| the rush's winners and losers | Slower machines, mostly. On quiet ones their p99 was 420 and 103 ms. |

**What changed, as far as one run shows.**

- A server that comes back merges 26,000 to 33,000 groups a second, where it merged 16,000 to 19,000.
- The death moved 1,800 devices within a second, with next to no handshakes. A claim that was made just after it still waited 770 ms at the median.
- **Herding is no better.** At 150 s, nine of the thirty servers had no tills, and one had 1,935 devices.
- The two returning sites' servers still took some 160,000 more claims than usual in 20 s.
- **False refusals were higher.** In trade, three quarters were of the same best-seller, and they lasted until 30 s, not 21. In the rush they came in the first 4 s and the last one, while 233 refunded seats were being sold again. Next to none were of an idle unit.

## What stands in the way

1. **A region's return takes 59 s, against 15.** The store's thread is full of other work than merging: a third of one server's went on seeking parked rows, and half of another's on the leads of all four sites. `11a2e87c` has since changed those seeks, and has not run at size.
2. **An outage leaves best-sellers' units idle** for two minutes, which makes 13% of requests false refusals. Its aftermath can [fill a disk](../bugs/fleet-2-an-outage-rewrites-the-state.md).
3. **Refunds of a sold-out item** are nearly all the other false refusals. While tens come each second, one is always on its way.
4. **Claims.** From quiet machines the median site's p99 is 207 to 235 ms in these runs, and a claimed sale's is 300 to 350. A claim's answer takes 95 ms at the median, over a floor of 32.
5. **No run has had machines to itself.** The worst site of `season.toml` was both times that of a server which suddenly lost 60% of its time.
