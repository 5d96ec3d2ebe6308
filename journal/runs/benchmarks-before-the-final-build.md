# Benchmarks before the final build

These are the figures that the benchmarks page had for earlier builds. "This release" means format 36 before its last fixes, and the figures without a name are of builds that led to 0.2.0. Bold figures miss their targets.

## Format 36, before its last fixes

`peak.toml` has 3,000 devices and six servers. With *own disks*, each process has its files in memory, and each sync takes 10 ms on a device and 0.5 ms on a server.

```sh
cargo build --release
target/release/seamline-lab run workloads/peak.toml --own-disks --seed $RANDOM --report peak.json
```

This release and the last of format 35 [took turns, three runs each](format-36-against-35.md), on an AMD EPYC with 32 virtual cores, both built with `CARGO_PROFILE_RELEASE_LTO=false`. Servers were short of CPU for 16 to 23% of the time, so the times are partly the machine's. In the first run of format 35 it was 55%, since the host was busy.

| | format 35 | this release | target |
| --- | ---: | ---: | ---: |
| edits a second | 16,303; 16,851; 16,765 | 16,610; 16,809; 16,757 | 15,000 |
| a stocked sale at the till, p50, ms | **94; 41; 49** | **32; 37; 30** | 24 |
| tap to gate, p50, ms | **360; 101; 116** | **97; 108; 93** | 70 |
| tap to gate, p99, ms | **10,188; 202; 247** | **237; 278; 202** | 150 |
| sales refused although there was stock, % | **4.5**; 0; 0.02 | 0; 0; 0 | 1 |
| devices' syncs for each action | 4.8; 7.4; 6.8 | 5.8; 5.3; 6.0 | |
| for each sale: servers' CPU, ms | 1.4; 1.5; 1.6 | 1.7; 1.7; 1.6 | |
| for each sale: servers' writes, kB | 6.9; 7.4; 7.6 | 9.6; 8.5; 9.0 | |

In [three runs](../decisions/dark-scopes.md#measured) of `region-down.toml --server-cores 0-17`, the region's tills had receipts within 2.4 s, and their sales were at the gates 6 s after its return. The other regions' p99 was 114 to 173 ms.

[Thirty servers](../decisions/sparing-far-servers.md#measured) took turns on the same kind of machine:

```sh
target/release/seamline-lab saturate --cores 0-8 --scratch /dev/shm --servers 30 --sites 30 --clients 60 --items 100 --rate 3000 --step-s 17
```

| for each sale | format 35 | this release | target |
| --- | ---: | ---: | ---: |
| servers' CPU, ms | **2.75; 2.67; 2.93** | **2.24; 2.49; 2.31** | 2.0 |
| servers' writes, kB | **33.4; 32.6; 33.0** | 10.6; 10.5; 10.6 | 13 |

## One machine, with 0.2.0

With that command, 0.1.0 and 0.2.0 [took turns on three seeds](against-the-release.md), on a quieter host of the same kind, with link-time optimisation. The host was busier during 0.1.0's first two runs, so the third is the fairest. Servers were short of CPU for 6 to 15% of the time, so the times are an upper bound.

| | 0.1.0 | 0.2.0 | target |
| --- | ---: | ---: | ---: |
| edits a second | 16,865; 16,842; 16,977 | 16,881; 16,874; 16,991 | 15,000 |
| a stocked sale at the till, p50, ms | **34; 34; 33** | 23; 23; 23 | 24 |
| tap to gate, p50, ms | **111; 110; 102** | 65; 66; 66 | 70 |
| tap to gate, p99, ms | **265; 220; 191** | 117; 119; 118 | 150 |
| what a near claim adds, p50, ms | **76; 77; 68** | **41; 41; 40** | 35 |
| a gate's CPU for each row, µs | **44; 44; 43** | **42; 42; 43** | 22 |
| a gate's writes for each row, bytes | **397; 396; 397** | **291; 287; 285** | 200 |

Without `--own-disks`, all devices share the machine's [one real disk](one-real-disk.md), which gives 3,000 processes 14,000 to 17,000 syncs a second. These all came to rest with no violation:

| one real disk | tap to gate, p99 | |
| --- | ---: | --- |
| a third of the peak, three times | 104; 119; 124 ms | |
| `peak.toml` | **2.7 s** | 16,384 edits a second, with 2.1 syncs for each action. **14%** of sales that had stock were refused. |
| `faults.toml` | **0.9 s** | **17%** were refused. |
| `offline.toml` | **6.7 s** | The backlog had receipts in 20 s. |
| [`flash.toml`](against-the-release.md#the-rush-on-one-real-disk) | **9.7 s** | Every seat sold, but winners and losers waited **5 s**, and **70%** of requests that had stock were refused. |

## Faults and overload

Each of these is one run.

| command | result |
| --- | --- |
| `seamline-lab run workloads/doors-open.toml` | With 180 gates, the p99 is 123 ms, and 463 ms while a server fails. |
| `seamline-lab run workloads/dark-gates.toml --server-cores 0-2` | With no uplink, none of 6,748 repeated or voided entries gets in, and no honest one is refused. |
| `seamline-lab run workloads/region-cut.toml` | The p99 is 116 ms. A region that was away for four minutes is level 6.9 s later. |
| `seamline-lab run workloads/faults.toml --own-disks` | The p99 is 131 ms, and 1,134 ms while a server fails. |
| the same with `flash.toml`, at 15,000 requests a second | Winners wait 395 ms and losers 50. Others' p99 rises by **92 ms**. |
| `scripts/drawn-worlds run FOLDER -- --own-disks` | **Four of eight** worlds meet their limits. The others have a p99 of 266 to 366 ms. |
| `seamline-lab run workloads/slow-disks.toml` | With 500 ms syncs every seat sells, but 29 to 34% of sales are falsely refused, which misses its limit of 1%. |
| `scripts/goodput slow-disks FOLDER` | With 300 ms syncs, 3,722 of 3,751 sales a second get receipts. |
| `scripts/goodput starved FOLDER` | Servers that are offered over ten times what they can take kept **80%** of their best rate, on a busy machine. Two earlier builds kept 96% and **89%**. |
| `seamline-lab run workloads/pending.toml` | 6,810 pending sales settle in 6.5 s. |
| `seamline-lab run workloads/offline.toml --own-disks` | A site's backlog has receipts in 15.6 s. |

## Full size

[One run of this release](where-the-time-goes.md#with-a-full-server-mended), on 66 shared virtual machines with 468 cores, had 59,626 edits a second. The hypervisor took up to 57% of a machine. The median site's tap to gate was 136 ms at p50 and **914 ms** at p99, and the worst site's p99 was **17.6 s**. Sales in the busiest region waited up to **129 s** after one of its servers died.

These are [the four earlier runs](full-size-on-own-disks.md) of `season.toml` with its 200 GB, [on many hosts](../../testing/lab/README.md#on-many-hosts), oldest first. Each of 30 servers had a virtual machine and a real disk. The 18,000 devices had own disks. No run met every limit, and none had machines to itself, so the times are upper bounds.

| | 1 | 2 | 3 | 4 | target |
| --- | ---: | ---: | ---: | ---: | ---: |
| cores of a server; of all devices | 4; 192 | 4; 192 | 8; 304 | 8; 304 | |
| most that the hypervisor took from a machine, % | 48 | 37 | 29 | 49 | |
| violations; leaked units | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| edits a second | 60,293 | 60,815 | 61,171 | 62,650 | 60,000 |
| tap to gate, p50; p99, ms | 206; **19,036** | 135; **3,156** | 97; **347** | 166; **937** | 250 |
| the worst 5 s of a server's death, p99, ms | **2,004** | **8,012** | 719 | 689 | 1,000 |
| offline sales served, of those that one shop would have served, % | 97.1 | 96.6 | 97.4 | 97.3 | 95 |
| ordinary sales refused although there was stock, % | **4.8** | **3.1** | **1.7** | 0.7 | 1 |
| the same in a rush of 50,000 requests a second, % | **11** | 0.1 | 0 | **27** | 1 |
| its winners' p99; losers' p99, ms | **840; 466** | **561; 220** | 315; **137** | **1,137; 173** | 500; 100 |
| the rise in others' p99 meanwhile, ms | **113** | **369** | 6 | 0 | 25 |
| for each sale: all servers' writes; bytes between them, kB | **27.8; 8.8** | 21.0; **8.7** | **32.9; 8.8** | **26.7; 8.8** | 25; 8 |
| for each sale: all servers' CPU, ms | 2.9 | 2.7 | 2.4 | 2.4 | |

The 19 s came of [a bug that is now fixed](../bugs/starved-1-top-ups-stopped-a-backlog.md). Release 0.1.0 had a p99 of 610 ms, with its devices' syncs made free and 2 GB of data.

[One run of `sellout.toml`](a-bad-day.md), on such machines, had no violation and a p99 of **465 ms**. It missed six other limits, which that page explains.

## A season's operations

`seamline-lab season --gigabytes 20` gives three servers 20 GB of live data each and 2 million items, on one real disk, and sells 2,000 a second. Its clients have no disks or distance. Each figure is [one run](a-seasons-operations.md), and the last in a cell is [the latest](against-the-first-version.md#a-seasons-operations).

| | took | target | tap to gate meanwhile, p99 (250 ms) |
| --- | ---: | ---: | ---: |
| a restart | 2.6; 2.2 s | 5 s | 153; 118 ms |
| rebuilding an empty server | 194; 221; 213; **308** s | 300 s | **410**; 67; 62; **318** ms |
| a backup | 484; 390; 467 MB/s | 150 | 61; 67; 65 ms |
| a restore, onto the same disk | 224; **129**; 199 MB/s | 150 | **1,269**; 62; **3,055** ms |
| one item's stock | 22; 34 ms | 100 ms | 55; 57 ms |
| all of a site's stock | 3.4; 4.7 s, in 221 MB | 10 s, in 300 MB | 55; 58 ms |
| the takings of 1.1 million sales, the first time | **2.2; 1.4; 1.3 s** | 1 s | 58; 63 ms |
| a gate's first sync of as many | 6.7; 7.0 s | 10 s | 54; 57 ms |

## Against PostgreSQL

`seamline-lab saturate --against postgres` gives each three copies on the same cores. The target is three times PostgreSQL's sales for each CPU-second. [Three runs](against-the-first-version.md#postgresql) on a real disk gave **2.26, 2.02 and 2.44**, at 17,000 to 21,000 sales a second.
[Short runs of this release](../decisions/sparing-far-servers.md#three-servers), at 14,000, gave **2.5, 2.2 and 2.0**. A sale cost it 237 to 263 µs, and format 35 226 to 232.
