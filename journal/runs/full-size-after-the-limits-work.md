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
