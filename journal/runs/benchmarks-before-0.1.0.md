# Benchmarks up to 0.1.0

**All of these figures are from before [the fixes](cost-of-the-fixes.md), which sync far more often, so they are too good for this code.** [The last section](#at-010) has those of 0.1.0.

All of these come from [the lab](../../testing/lab/README.md), on real processes, with the record checked. **Bold figures miss their targets.** Each names its commit, and says so if it is a single run.
Those of `d7c938a` and before are from a lab whose tills had no [shelves](../../testing/lab/README.md#the-shelf), and do not compare with what it measures now.

```sh
cargo build --release
target/release/seamline-lab run workloads/peak.toml --seed $RANDOM --report peak.json   # also flash, offline, faults
target/release/seamline-lab saturate --cores 28-31 --step-s 15 --against postgres
```

## The baseline for 0.2

**`04e259e` is the baseline.** It has the fixes for wrong answers and hostile devices, and none of the redesigns of stock or of the server. The lab must go on driving its binary, with `--seamline PATH`.

These are its figures on ten [drawn worlds](../../testing/lab/README.md#drawn-worlds) that nobody chose, one run each, on an otherwise idle AMD EPYC with 32 virtual cores:

```sh
scripts/drawn-worlds run baseline --base 04e259eb828eb6bb9a3019a7dfd8395ee6b700d8 -- --server-cores 0-17
```

| seed | tap to gate | served | scan to gate | live answer | in a fault | passed over | idle refusals | due fill | due refused | starved |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 657121 | **954** | **never** | **535** | **593** | 1,203 | **1,611** | 0.06% | 68.6% | 1.68% | 25% |
| 717251 | **742** | **2,266** | **384** | **666** | 1,147 | **1,740** | 0.03% | 73.6% | 0.64% | 17% |
| 129087 | **472** | **496** | **394** | **372** | 1,807 | **3,036** | 0.06% | 51.6% | 1.05% | 12% |
| 138122 | **6,022** | **never** | **4,387** | **3,738** | **2,129** | **12,962** | **11.5%** | 54.6% | 5.03% | 11% |
| 224561 | **694** | **707** | **435** | **399** | 418 | **2,141** | 0.01% | 78.4% | 0.23% | 14% |
| 400098 | **3,503** | **never** | **4,963** | **2,140** | **7,773** | **17,364** | **58.0%** | 78.0% | 1.29% | 11% |
| 460826 | **1,225** | **never** | 83 | **1,006** | 1,572 | **2,279** | 0.01% | 27.7% | 3.19% | 12% |
| 649736 | **312** | **345** | **179** | **336** | 638 | **1,138** | 0.00% | 56.3% | 0.44% | 10% |
| 860945 | **904** | **995** | **753** | **342** | **6,395** | **6,014** | **2.33%** | 94.1% | 0.45% | 10% |
| 903792 | **876** | **never** | **232** | **571** | **2,256** | **9,176** | 0.81% | 56.2% | 2.61% | 8% |
| limit | 250 | 250 | 150 | 200 | 2,000 | 1,000 | 1% | | | 5% |

Times are p99s in milliseconds. "Never" means that over 1% of the customers who were due a sale did not get one. All ten runs reached a verdict with no violation and no leaked unit, and none met its limits.
**In all ten the servers waited for a core over 5% of the time,** although each had at least two cores of its own. So the lab calls these times the machine's, and they are an upper bound on the store's.

## After the redesigns

**Ten fresh drawn worlds,** whose seeds follow from `c07e4d8`. Each cell is the baseline's one run, and then that commit's, under one lab. Each world had five virtual machines of 8 cores, two of them for
its servers (`seamline-lab prepare`, `host --server-cores 0-5` on those two, and `merge`). Neither build had link-time optimisation.

| seed | tap to gate | served | live answer | in a fault | passed over | idle refusals, % | due fill, % | due refused, % | CPU a sale, new to old | starved, % |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 219767 | 1,890 → 165 | never → 172 | 1,015 → 83 | 803 → 910 | 9,186 → **1,050** | 0.7 → 0.0 | 67 → 91 | 1.7 → 0.9 | 0.75 | 14 → 3 |
| 497297 | 3,862 → **355** | never → **never** | 2,171 → 123 | 1,319 → 1,603 | 9,968 → 631 | 14.9 → 0.2 | 39 → 99 | 5.8 → **11.7** | 0.77 | 9 → 2 |
| 914414 | 1,583 → 171 | never → **never** | 1,037 → 84 | 1,064 → 758 | 5,271 → 382 | 0.8 → 0.0 | 48 → 89 | 2.5 → **3.6** | 1.01 | 19 → **6** |
| 161754 | 1,612 → 222 | never → **never** | 1,179 → 147 | 3,042 → 638 | 2,739 → 940 | 0.0 → 0.0 | 35 → 79 | 5.2 → **6.3** | 0.83 | 12 → **6** |
| 132742 | 851 → 192 | 865 → 192 | 221 → 98 | 550 → 689 | 8,214 → **1,132** | 0.0 → 0.0 | 90 → 100 | 0.1 → 0.1 | 0.66 | 21 → **14** |
| 403488 | 301 → 198 | 318 → 198 | 230 → 140 | 1,146 → 719 | 3,669 → 962 | 0.0 → 0.0 | 75 → 94 | 0.3 → 0.2 | 0.75 | 14 → 4 |
| 284588 | 2,057 → 220 | never → **never** | 1,664 → 147 | 3,012 → 1,010 | 7,841 → **1,027** | 16.0 → 0.0 | 40 → 74 | 12.9 → 10.9 | 0.83 | 18 → **5** |
| 825989 | 898 → 211 | never → **never** | 780 → 149 | 1,383 → 1,867 | 5,989 → 703 | 0.8 → 0.0 | 49 → 62 | 9.3 → **9.9** | 0.76 | 17 → **7** |
| 863816 | 2,329 → **359** | never → **never** | 1,317 → 128 | 1,374 → **5,212** | 10,147 → **5,527** | 15.9 → **1.6** | 17 → 66 | 30.9 → 14.0 | 0.89 | 42 → **24** |
| 179984 | 1,122 → **266** | never → **never** | 1,039 → 149 | 3,085 → 983 | 11,355 → **5,896** | 30.3 → **11.6** | 40 → 81 | 28.1 → 13.4 | 0.62 | 13 → **6** |
| limit | 250 | 250 | 200 | 2,000 | 1,000 | 1 | old − 2 | old + 0.5 | 1 | 5 |

Times are p99s in milliseconds. No run had a violation or a leaked unit. **One world of the ten meets every limit.** The lab counts the times of only three new runs, and of no old one, since the others' servers were starved.
The new servers' threads run [in real time](../decisions/real-time.md), which the baseline cannot do, and that is part of the gain.
In the scarcest worlds [even one shop with all the stock](../decisions/last-units.md) refuses over 1% of the due customers, which is why `served_p99_ms` is so often "never".

**`peak.toml`,** with `--server-cores 0-11`, the product's build and real disks, on an AMD EPYC with 32 virtual cores. The baseline and `5c4e3af` took turns. A † marks a run whose cores waited over 150 s in all for the host's.

| | seed 957428 | 699471 | 812575 | limit |
| --- | ---: | ---: | ---: | ---: |
| tap to gate, p99 in ms | 233† → **1,065†** | 280† → **208** | 18,700† → 141 | 150 |
| from held rights, median | 66 → **71** | 66 → **46** | 505 → **48** | 45 |
| from held rights, p99 | 127 → **711** | 152 → **196** | 16,836 → **83** | 70 |
| server CPU a sale, µs | 1,435 → **1,049** | 1,399 → 897 | 1,281 → **923** | 0.7 of the old |
| starved, % | 22 → **24** | 23 → **6** | 28 → **10** | 5 |

The medians of CPU are in a ratio of 0.66. But the host disturbed all three of the baseline's runs and only one of the others, and in that like pair the ratio was 0.73, and the new p99 was far worse.

**Three more files,** one run each of `c07e4d8` on an idle 32-core Xeon with real disks, with seed 219767 and `--server-cores 0-11`:

| | | measured | target |
| --- | --- | ---: | ---: |
| `offline.toml` | fill; backlog safe; p99 meanwhile | 99.99%; **34 s**; 313 ms | 95%; 30 s; 500 ms |
| `faults.toml` | tap to gate, p99; worst 5 s of a server fault | 182 ms; 1.4 s | 250 ms; 2 s |
| `flash.toml` | winners' p99; losers' p99 | **949 ms; 881 ms** | 500 ms; 100 ms |
| | rise in others' p99; false refusals | **1,207 ms; 7.9%** | 25 ms; 1% |

The servers were starved for 6.0%, 5.1% and 3.9% of those runs, so only the last counts. In its rush the lab's own proxy was 30 ms late at p99, so some of that may be the lab's. [The sell-out at full size](sellout-at-full-size.md) last had a p99 of 570 ms.

## `26a1245`, on one machine

These are single runs of `26a1245` on random seeds, on a 32-core Xeon with little else to do. None had a violation or a leaked unit. The alternating runs [below](#earlier-commits-taking-turns) were on a slower machine, so the two do not compare.

| | | measured | target |
| --- | --- | ---: | ---: |
| `peak.toml` | edits a second; tap to gate, p99 | 16,830; 191 ms | 15,000; 250 ms |
| `faults.toml` | tap to gate, p99; worst 5 s of a server fault | 193 ms; 1.5 s | 250 ms; 2 s |
| `offline.toml` | backlog safe; at the gates; p99 meanwhile | 24 s; 24 s; 343 ms | 30 s; 60 s; 500 ms |
| | offline fill; false refusals | **84%**; 0.5% | 95%; 1% |
| `flash.toml` | sold; winners' p99; losers' p99 | all; 328 ms; 40 ms | all; 500 ms; 100 ms |
| | rise in others' p99; false refusals, in the small rush | **87 ms; 1.4%** | 25 ms; 1% |

On the same machine `e308eaf` and `42dfc3e`, before and after [the changes for a busy server](../decisions/a-busy-server.md), took turns with no clear difference. `peak.toml` had a p99 of 182 and 178 ms, and `offline.toml` of 213 and 253, and then 307 and 349.
Offline fill was **85%** on one of those two seeds and 99% on the other. It [depends on how scarce the best-seller is](../decisions/grant-policy.md#first-come-most-served).

## A hot site

These are all the searches since [the work on each sale's cost](../decisions/a-hot-site.md), on 16 of a Xeon's 32 virtual cores while the others compiled. The builds had no LTO, and the disks were in memory.
One rate's cost moved by a third from step to step, so take the range and not the best.

| `seamline-lab saturate` | around | sustained, a second | p99, ms | µs a sale | PostgreSQL 15 | sales for each CPU-second | target |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `--sites 1 --step-s 10`, three servers sharing 8 cores | `a864ccf` | **29,027** | 190 | 109 | | | 30,000 |
| `--sites 1 --step-s 15`, the same | `c676897` | **20,938** | 159 | 176 | | | 30,000 |
| `--against postgres --step-s 8`, 4 cores | `2008d92` | 21,261 | 447 | 138 | 10,269 at 303 µs | 2.20 times | 2.2 |
| `--against postgres --step-s 10`, 4 cores | `c676897` | 18,630 | 201 | 157 | 11,929 at 281 µs | **1.79 times** | 2.2 |
| the same, `--rate 2000 --step-s 15` | `c676897` | 2,001 | 44 | 543 | 545 to 972 µs | about even | |
| the same, on a real disk | `b6b9599` | 2,002 | 52 | 585 | 592 to 771 µs | about even | |

The last two runs printed 1.55 and 1.26, but PostgreSQL's final steps were among its dearest, so we compare with its cheapest. Before this work the figures were about 17,000 a second, 1.36 times and 0.90 times.

## Earlier commits, taking turns

Up to 3,000 device processes and six servers share 32 virtual cores of an AMD EPYC, and one disk. Two commits at a time took turns, three runs each, on random seeds. Nothing else ran in that machine, but its host had other
tenants: a † marks a run whose cores waited over 150 s in all for the host's. No run had a violation or a leaked unit.

The **baseline** is `947f233`. An earlier one, `699870a`, was much slower still, but its lab overloaded the servers, and one of its runs had [a violation](../decisions/catching-up-a-device.md#a-bug-that-130000-seeds-missed).

![Each run's p99, against its target](benchmarks-before-0.1.0.svg)

`1ea3207` took turns with the commit beside it, and the baseline with earlier commits or, for `faults.toml`, with `2b60ee3`. Each commit ran its own lab.

| `peak.toml` | baseline | `1ea3207` | `c094b5e` | target |
| --- | ---: | ---: | ---: | ---: |
| edits a second | 11,721; 14,031†; 15,636 | 16,864; 16,864†; 16,947† | 16,883†; 16,818; 16,997 | 15,000 |
| tap to gate, p50, ms | 132; 1,803; 593 | 67; 66; 71 | 72; 63; 62 | |
| tap to gate, p99, ms | 1,831; 6,527; 3,031 | 249; 184; 238 | **616**; 205; 197 | 250 |
| scan to gate, p99, ms | 925; 4,160; 1,550 | 117; 98; 105 | **524**; 83; 81 | 250 |
| false refusals | 19; 19; 4.4% | 0 | under 0.01% | 1% |
| metadata a group, bytes | 17.0; 15.6; 15.6 | 14.9; 14.5; 14.6 | 15.0; 14.8; 14.6 | 32 |
| server CPU a sale, µs | 1,899; 1,204; 1,157 | 1,494; 1,418; 1,452 | 1,411; 1,397; 1,303 | |
| tills' and gates' cores | | 10.2; 10.2; 10.7 | 9.2; 8.3; 8.2 | |
| largest server; median device, MB | 472 to 521; 3.3 to 3.5 | 478 to 494; 3.2 | 521 to 532; 3.1 | 2,048; 12 |

The baseline's second run lacked some final reads, and so is not proven. Server CPU is mostly higher than its, since [cuts are sent on time](../decisions/one-sync-for-a-sale.md) instead of in heaps. The goal of 100 ms is not reached: a sale that must claim takes that at the median.

| `offline.toml` | baseline | `1ea3207` | `c094b5e` | target |
| --- | ---: | ---: | ---: | ---: |
| offline fill | 99.4; 99.5; 84.7% | 98.0; 99.8†; 99.3%† | 97.0†; 98.5; 99.2% | 95% |
| false refusals | 1.0; 1.0; 9.4% | 0; 0.7; 0.8% | 0.3; 0.7; 0.99% | 1% |
| backlog safe, s | 23; 23; 25 | **33; 31**; 24 | 25; **39**; 27 | 30 |
| backlog at the gates, s | 53; 79; 57 | 38; 49; 44 | 25; 40; 33 | 60 |
| tap to gate, p99, s | 35; 57; 38 | **11.5; 29.6; 24.5** | **0.9; 12.5; 6.9** | 0.5 |

**The returning site's gates fell seconds behind on this machine.** We got the same by [slowing the servers](../decisions/a-busy-server.md) of another, and changed the design, but have not run this one again. On a Xeon, at `1d1be02`, p99 was 304 to 458 ms and the backlog took 23 to 24 s, and one run of three had **1.45%** false refusals.

| `faults.toml` | baseline | `2b60ee3` | `c094b5e`, on a Xeon, by itself | target |
| --- | ---: | ---: | ---: | ---: |
| tap to gate, p99, ms | 236; 1,407†; 376 | 204; 200; 202 | 194; 173; 190 | 250 |
| worst 5 s of a server fault, ms | 3,810; 4,662; 3,842 | 1,277; 1,412; 1,407 | 1,308; 1,223; 1,203 | 2,000 |
| false refusals | 0.4; 1.1; 1.8% | under 0.01% | 0 | 1% |

| `flash.toml` | baseline | `1ea3207` | `cccd248` | target |
| --- | ---: | ---: | ---: | ---: |
| issued on time | 62; 61†; 62% | 99.6; **98.5†; 97.5%** | 100; 100†; 100% | 99% for a run to count |
| seats sold | all | all | all | all |
| winners' p99, ms | 3,004; 2,736; 2,274 | **503**; 499; **1,004** | 422; 331; 484 | 500 |
| losers' p99, ms | 4,112; 2,555; 3,411 | **219; 346; 358** | **172; 133; 116** | 100 |
| the same in the small rush | | **110; 124; 113** | 34; 36; 36 | 100 |
| rise in others' p99, ms | 7,385; 5,934; 7,223 | **884; 934; 2,254** | **458; 1,892; 1,779** | 25 |
| false refusals, in a rush | 51; 69; 49% | **11; 8; 55%** | 0; **28; 2.7%** | 1% |

A rush cost 1,583 to 1,617 Raft entries, against a limit of 3,000. `cccd248` had [a stock policy](../decisions/rations.md) that was later taken out.
**Part of this gain is the lab's, not the store's:** since `d8fc11a` it runs devices at the lowest priority and without address randomisation, so that they [no longer delay its network](a-rush-on-one-machine.md).
The rush still fills the machine, mostly with waking tills. On 19 machines, in one run at `b97a9ea`, winners took 281 ms, losers **138 ms**, others' p99 rose by **42 ms**, and false refusals were 0.39%.

With [a limping server](../decisions/failing-over-together.md#a-server-that-only-limps), in one smaller run at `9e53ab3` with its disks in memory, the worst 5 s had a p99 of 0.9 to 1.6 s.

## At full size

`brightwater.toml` with nothing scaled down: 18,000 device processes and 30 servers on 38 machines of 8 cores, once at each commit. From outside, the median machine was at 64 to 68% of its CPU and 13 to 16% of its 32 GB.

| | `56a832f` | `c094b5e` | `26a1245` | target |
| --- | ---: | ---: | ---: | ---: |
| violations; leaked units | 0; 0 | 0; 0 | 0; 0 | 0 |
| edits a second | 61,819 | **59,112** | 61,962 | 60,000 |
| tap to gate, p99 | **2.0 s** (a typical site, 320 to 550 ms) | **115 s** | **3.8 s** | 250 ms |
| the same while a server fails | **2.7 s** | **4.7 s** | 1.6 s | 2 s |
| offline fill | **65%** | **66%** | **66%** | 95% |
| false refusals: in trade; in the flash sale | **5.0%; 12.6%** | **5.3%; 12.5%** | 0.8%; **46%** | 1% |
| flash: sold; winners' p99; losers' p99 | all; 393 ms; **141 ms** | all; 430 ms; **741 ms** | all; 409 ms; **170 ms** | all; 500; 100 ms |
| metadata a group | 17.9 bytes | 17.9 bytes | 17.9 bytes | 32 |

In the second run, one region [fell two minutes behind](../decisions/a-busy-server.md) when its dead server came back. [The last](full-size-again.md#a-fourth-run-without-the-collapse) had no such collapse, but five servers were short of CPU.
Its servers used 0.8 to 1.4 cores each and at most 726 MB, and the median device 3.7 MB. The rise in others' p99 was negative in all three, and says nothing.
By [our model](../decisions/rations.md), no policy that is blind to the faults could expect an offline fill over 75% with this workload's stock and seed.
In the simulator, metadata is [the same at 1,000 writers as at 18,000](../decisions/simulator.md).

## Cost and growth

**Against PostgreSQL 15**, each with three copies, on the same four cores. The target is 1.5 times its sales for each CPU-second, and the goal 3. The baseline and `c094b5e` took turns on a 32-core Xeon that had other work.

| | baseline | `c094b5e` |
| --- | ---: | ---: |
| Seamline, µs a sale | 205; 301; 223 | 223; 253; 171 |
| PostgreSQL, in the same runs | 393; 334; 371 | 440; 400; 397 |
| ratio | 1.91; **1.11**; 1.66 | 1.98; 1.58; 2.33 |

The ranges overlap, so this shows no gain over the baseline. A sale is cheaper the fuller the batches, and the ratio follows the rate that the machine sustains that minute. On the idle Xeon, `1d1be02` once gave **1.46**.

**From 3 servers to 30**, at `da352f8`, each on two cores of its own machine, one run at each rate: three sustained 15,000 sales a second and not 18,000, and thirty sustained 108,000, with nothing higher tried. That is 7.2 times
by the rates that held, and at least 6 times whatever the limit of three is. The machines' processors differed by up to a factor of two, and no distance was added.

**20 GB on each of three servers, in 4 GB of memory**, once, around `d5c9812`: p99 was 88 ms at 2,000 sales a second, a restart served in 1.8 to 2.8 s, and a rebuild from empty took 405 s ([details](server-cost.md#large-data)).

**One device**, once, at `1d1be02` on the idle Xeon ([`measure.rs`](../../crates/device/examples/measure.rs)): it held a new list of 200,000 rows in 1.1 s. A sale from held rights took 0.9 ms at p99, and 2.2 ms during that first sync. The targets are 10 s and 5 ms.

## What would break first at ten times the size

The root's seam, whose best-sellers' last units already go out one by one across the backbone. Then the flood, since every server logs every batch: that was 275 MB/s between all servers at full size, and grows with the square.
Then the one thread that applies a server's batches, which holds any one site to between 20,000 and 30,000 sales a second.

## At 0.1.0

**This code misses its speed targets, by far.** [The fixes](../../journal/runs/cost-of-the-fixes.md) made devices and servers sync much more often, and no speed work has followed. It has not run at full size, and none has ever run with 200 GB.

These are single runs of `seamline-lab run workloads/NAME.toml` after the last fix: up to 3,000 device processes and six servers, on an idle machine with 32 cores and **one disk**. `flash` is from `f9a48ac`, a few fixes earlier.
**The lab failed `peak`, `faults` and `offline`, since the fleet had not come to rest within its minute.** Uploads were still draining as it made its final reads, so these runs do not show that replicas converge or that no unit leaks: [docs/reliability.md](checks-before-0.1.0.md#what-the-last-check-left-unproven) has more.
All three had come to rest at `42cee40`. None had a false "sold out". The lab called the servers starved in all four, so the times are partly the machine's. Devices with a disk each have not been measured.
With all disks in memory, the same build passed `peak`, at rest and with no leaked unit. It made 15,782 edits a second, with a p99 of 295 ms and 0.5% refused, so it is the syncs that cost.

| workload | figure | now | target | at `26a1245`, with an older lab |
| --- | --- | ---: | ---: | ---: |
| `peak` | edits a second | **9,689** | 15,000 | 16,830 |
| | tap to gate, p99 | **253 s** | 250 ms | 191 ms |
| | sales refused or late, though there was stock | **94%** | 1% | |
| `faults` | the same | **26%** | 1% | |
| | tap to gate, p99 | **203 s** | 250 ms | 193 ms |
| `offline` | limited sales filled with no network | 100% | 95% | 84% |
| | a 4-hour backlog is safe | **169 s** | 30 s | 24 s |
| | tap to gate, p99 | **133 s** | 500 ms | 343 ms |
| `flash` | seats sold, in a rush of 50,000 requests a second | **none** | all | all |
| | the same, at 360 a second | **43%** | all | all |

The whole festival, with 18,000 devices and 30 servers on 38 machines, last ran at `26a1245`. It kept every promise, at 62,000 edits a second, and a server's death cost 1.6 s. But **it is not yet fast at that size**:
tap to gate at the worst site had a p99 of **3.8 s**, offline fill was **66%**, and **46%** of the flash sale's requests were refused while some refunded seat was being resold.
[docs/benchmarks.md](../../journal/runs/benchmarks-before-0.1.0.md) has the other misses, the baseline, and the comparison with PostgreSQL.
