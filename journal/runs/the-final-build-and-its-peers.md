# The final build, against format 35, Turso and PouchDB

All runs were on one AMD EPYC with 32 virtual cores and 128 GiB, without LTO. Its disk took 0.2 ms for a synced write of 4 kB. The build is `2d061032`, whose product is that of `fa3bc4f9`. The release has later bug fixes, which were not timed.
It took turns with `2eb13f9b`, and its lab drove both. The seeds were 19306001, 19306002 and 19306003, one for each pair. Every run is here, and bold figures miss their targets.

## The peak

`seamline-lab run workloads/peak.toml --own-disks --seed N`. Every run came to rest, with no violation and no leaked unit. **Every run's servers were short of CPU for over 5% of the time,** so the lab counts none as a pass.

| | `2eb13f9b` | `2d061032` | target |
| --- | ---: | ---: | ---: |
| servers short of CPU, % | **21; 44; 16** | **15; 19; 15** | 5 |
| the cores' wait for the host, s | 174; 622; 25 | 15; 50; 19 | |
| cores in use | 27.9; 24.5; 28.5 | 27.7; 28.0; 27.2 | |
| edits a second | 16,847; 16,577; 16,819 | 16,852; 16,519; 16,756 | 15,000 |
| a stocked sale at the till, p50, ms | **45; 73; 40** | **28; 31; 27** | 24 |
| any answer at the till, p99, ms | 173; 515; 136 | 110; 133; 112 | |
| tap to gate, p50, ms | **110; 186; 101** | **88; 97; 88** | 70 |
| tap to gate, p99, ms | **248; 692; 203** | **168; 236; 169** | 150 |
| its p50 for a stocked sale, ms | 107; 173; 98 | 86; 94; 86 | |
| its p50 with a claim at the site, ms | 164; 289; 148 | 140; 157; 139 | |
| so what a near claim adds at the gate, ms | 58; 116; 50 | 54; 63; 54 | |
| false refusals, % | 0; 0.04; 0 | 0; 0.09; 0 | 1 |
| devices' syncs for an action | 7.0; 5.4; 7.4 | 5.8; 5.5; 5.8 | |
| for each sale: servers' CPU, ms | 1.49; 1.46; 1.52 | 1.63; 1.73; 1.62 | |
| for each sale: servers' writes, kB | 6.3; 7.2; 6.1 | 8.9; 9.7; 8.8 | |
| a gate's CPU for each row, µs | **49; 40; 50** | **53; 53; 53** | 22 |
| a gate's writes for each row, bytes | **289; 268; 292** | **309; 301; 305** | 200 |
| the largest server, MB | 1,131; 1,133; 1,200 | 1,250; 1,271; 1,200 | 2,048 |
| the median device, MB | 5.2; 5.3; 5.2 | 5.6; 5.8; 5.6 | 12 |

The wait for the host covers the peak and whatever below followed it in that turn. The host was busier in the first two turns of `2eb13f9b`, so the third pair is the fairest. By that pair, a till answers a third sooner, and tap to gate is about a seventh shorter. Servers use 7% more CPU, and write 43% more.
What a near claim adds at the till, whose target is 35 ms, was not kept. By the figure at the gate, it very likely still misses.

## Thirty servers

`seamline-lab saturate --cores 0-8 --scratch /dev/shm --servers 30 --sites 30 --clients 60 --items 100 --rate 3000 --step-s 17 --seed N`. Each run sustained its rate. This command reports neither writes nor starvation.

| | `2eb13f9b` | `2d061032` | target |
| --- | ---: | ---: | ---: |
| CPU for each sale, ms | **2.60; 2.70; 2.61** | **2.16; 2.39** | 2.0 |
| tap to gate, p99, ms | 76; 79; 79 | 70; 71 | |

## Turso and PouchDB

`scripts/bench-peers --runs 1`, twice, under Node 20.20.2, with Turso Sync 0.7.2 and its command line 0.6.0, and with PouchDB 9.0.0 and CouchDB 3.3.1. [The method](../../testing/peers/README.md) says what each store promises.

| | Seamline | Turso | PouchDB |
| --- | ---: | ---: | ---: |
| a sale's commit, p50, ms | 1.00; 1.11 | 0.645; 0.513 | 0.810; 0.907 |
| shown elsewhere, 1 till, p50, ms | 4.56; 4.47 | 29.4; 31.0 | 36.6; 43.7 |
| shown elsewhere, 1 till, p99, ms | 20.6; 7.43 | 45.6; 47.4 | 48.4; 66.4 |
| shown elsewhere, 50 tills, p50, ms | 10.1; 12.4 | 39.4; 36.8 | 127; 116 |
| shown elsewhere, 50 tills, p99, ms | 30.0; 29.7 | 68.5; 63.6 | 248; 234 |
| upload of the backlog, s | 2.98; 2.61 | 12.7; 13.0 | 20.8; 18.0 |
| first sync, s | 0.554; 0.557 | 0.320; 0.393 | 58.7; 57.9 |
| first index, s | 0.835; 0.814 | 0.648; 0.642 | 43.7; 44.1 |
| a sorted page, ms | 0.341; 0.277 | 0.485; 0.291 | 22.4; 22.9 |
| its live update, ms | 2.42; 2.57 | 1.52; 1.99 | 14.1; 17.4 |
| opening to the first page, ms | 71.7; 53.9 | 13.1; 12.0 | 113; 106 |
| peak memory meanwhile, MB | 78.7; 82.4 | 67.3; 67.3 | 118; 115 |

Reading the script beforehand found three faults, all mended before these runs:

- PouchDB was made to sync its index and its checkpoints too, and not only its own writes.
- PouchDB opened a connection for each request. On a busy machine, reusing them took a sale's way to the gate from 59 to 54 ms, in one short run of each. Setting `nodelay` on CouchDB's sockets changed nothing.
- Peak memory came from `maxRSS`, which a child inherits, and the parent had every store loaded.

A trace of Turso's system calls showed that its client and its server both sync their logs. We did not find where its 30 ms go. Its hosted service may well be quicker than the server in its command line.

## The backbone

The report of [the last run at full size](where-the-time-goes.md#the-last-build) has 161 MB and 3,652 batches a second between servers. Earlier builds had 110 MB and about 4,000.

## Not run

Each turn took longer than we had guessed, and time ran out. So thirty servers and the peers have two runs of this build, and not three. `busy-tills.toml`, `region-down.toml`, `saturate --against postgres`, `scripts/bench-browser` and `testing/timings/sql.py` were not run. [Earlier builds' figures](benchmarks-before-the-final-build.md) are kept.
