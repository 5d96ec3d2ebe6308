# The peak after the speed work

On an otherwise idle AMD EPYC with 32 virtual cores, built without link-time optimisation. The real disk is a virtual one, with ext4. The lab is that of `935ae2d5`. Each cell has seeds 2472207062, 2472207063 and 2472207064, which are that hash plus 1, 2 and 3. The servers had no cores of their own and were starved for over 5% of every run, so the lab counts the times as the machine's: they are an upper bound.

    seamline-lab run peak-small.toml --seed N --seamline PATH --scratch scratch --report r.json
    seamline-lab run workloads/peak.toml --own-disks --seed N --seamline PATH --scratch scratch --report r.json

The two builds took turns on `peak-small.toml`. `peak.toml` was run on the new build alone. Its [baseline](baseline-on-own-disks.md) had link-time optimisation, other seeds and an earlier lab.

| | `peak-small`, real disk, `7ae7b907` | the same, `935ae2d5` | `peak`, own disks, `935ae2d5` |
| --- | ---: | ---: | ---: |
| violations (all converged, at rest and on time) | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| edits a second | 6,681; 6,632; 6,654 | 6,688; 6,641; 6,666 | 16,693; 16,972; 16,115 |
| a sale from the assortment at the till, p50, ms | 106.3; 91.3; 83.2 | 4.3; 3.8; 4.4 | 24.1; 23.0; 23.4 |
| tap to gate, p50, ms | 340; 289; 271 | 51.6; 49.3; 53.2 | 80.5; 75.7; 76.6 |
| tap to gate, p99, ms | 1,263; 736; 671 | 120; 112; 153 | 204; 132; 206 |
| held, p50, ms | 321; 280; 264 | 50.2; 47.6; 51.0 | 78.6; 74.1; 74.2 |
| claimed, p50, ms | 653; 561; 541 | 88.8; 84.3; 89.5 | 125.1; 114.3; 116.7 |
| claimed at the site's seam, p50, ms | 651; 563; 544 | 88.5; 83.9; 89.6 | 124.6; 114.2; 115.6 |
| scan to gate, p99, ms | 860; 466; 399 | 98; 87; 138 | 126; 91; 86 |
| false refusals, and devices' moves | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| devices' syncs for each action | 6.04; 6.31; 6.52 | 5.06; 5.14; 4.96 | 6.05; 6.09; 6.17 |
| gates' CPU for each row, µs | 152; 168; 172 | 105; 99; 103 | 46.2; 42.2; 45.8 |
| gates' writes for each row, bytes | 882; 993; 1,065 | 5,218; 5,298; 5,109 | 286; 287; 289 |
| servers' CPU for each sale, µs | 1,686; 1,584; 1,519 | 1,875; 1,746; 1,875 | 1,452; 1,241; 1,532 |
| servers' writes for each sale, kB | 8.4; 8.6; 8.7 | 14.5; 14.5; 14.3 | 10.5; 10.1; 12.6 |
| between servers for each sale, kB | 2.62; 2.64; 2.69 | 2.78; 2.80; 2.80 | 2.84; 2.66; 3.23 |
| worst server starved, % | 11.2; 10.7; 10.3 | 8.2; 7.4; 7.9 | 12.7; 8.3; 9.0 |
| machine busy, % | 53; 53; 54 | 37; 34; 33 | 81; 69; 81 |

On the real disk, where the kernel counts whole pages, three costs got worse: gates write five times as much for each row, servers write 1.7 times as much for each sale, and their CPU for each sale is 10 to 23% higher.

## Four more workloads, once each

`7332fcb6` with its own lab, on the same kind of machine and build. No older build took turns with it. Own disks take 10 ms on devices and 0.5 ms on servers.

    seamline-lab run workloads/peak.toml --seed 1932721337 --scratch scratch --report r.json
    seamline-lab run workloads/doors-open.toml --seed 1932721335 --scratch scratch --report r.json
    seamline-lab run workloads/slow-disks.toml --seed 1932721335 --scratch scratch --report r.json
    seamline-lab run workloads/dark-gates.toml --seed 26514 --server-cores 0-2 --scratch scratch --report r.json

The last seed was given. The others follow from the hash.

| | `peak`, real disk | `doors-open`, own disks | `slow-disks`, own disks | `dark-gates`, own disks |
| --- | ---: | ---: | ---: | ---: |
| violations and leaked units (all converged, at rest and on time) | 0 | 0 | 0 | 0 |
| the file's limits | **misses the p99s and refusals** | met | met | met |
| edits a second | 16,593 | 5,183 | 1,137 | 2,386 |
| sales confirmed | 322,592 | 94,765 | 21,984 | 49,377 |
| a sale from the assortment at the till, p50, ms | 389 | 23.1 | 1,110 | 22.8 |
| tap to gate, p50, ms | 1,146 | 78.4 | 72.8 | 74.1 |
| tap to gate, p99, ms | 3,418 | 137 | 117 | 127 |
| held, p50, ms | 1,075 | 76.4 | 71.1 | 72.3 |
| claimed, p50, ms | 2,237 | 119.3 | 105.6 | 106.9 |
| scan to gate, p99, ms | 3,278 | 91 | 82 | 100 |
| fault window, p99, ms | | 547 | 128 | |
| false refusals, % | 7.53 | 0 | 33.88 | 0.01 |
| seats sold in the rush, % | | | 100 | |
| devices' moves | 0 | 2,520 | 0 | 900 |
| devices' syncs for each action | 2.05 | 7.19 | 3.04 | 5.71 |
| gates' CPU for each row, µs | 22.0 | 27.7 | 71.1 | 147.0 |
| gates' writes for each row, bytes | 396 | 510 | 209 | 392 |
| servers' CPU for each sale, µs | 892 | 1,967 | 1,698 | 1,986 |
| servers' writes for each sale, kB | 9.9 | 7.6 | 5.8 | 7.9 |
| worst server starved, % | 8.5 | 6.9 | 2.1 | 5.3 |
| machine busy, % | 66 | 49 | 5 | 38 |

All but `slow-disks` had a server starved for over 5% of the run, which the lab lists as a miss.
`slow-disks.toml` sets no limit on false refusals or on the wait at the till. Why they are so high there was not looked into.
Dark gates admitted none of 6,748 barred entries, and refused none of 8,112 welcome ones. 8,893 sales there were saved as pending, and one was unanswered.

Not run, for lack of time: `faults.toml`, `offline.toml`, `flash.toml`, and `peak-small.toml` on own disks.

`peak-small.toml` is `peak.toml` with 1,000 devices, 2,000 actions a second, 40,000 items, no past sales and 15 s. One more run of it, at `0a62a5d5` on 16 cores of a busy machine with seed 680537, had a p99 of 150.2 ms.

## The rush

One run of `flash.toml --own-disks` at `7332fcb6`, with 15,000 requests a second and seed 7549692, had no violation and sold every seat. The worst server was starved for 8% of the time.

| | measured | limit |
| --- | ---: | ---: |
| winners' p99, ms | 265 | 500 |
| losers' p99 in the dense rush; in the thin one | 68; **120** | 100 |
| the rise in others' p99 | **113** | 25 |
| false refusals, all in the dense rush | **2.4%** | 1% |
