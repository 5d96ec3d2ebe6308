# The baseline: 0.1.0 on own disks

`seamline-lab run workloads/peak.toml --own-disks --seed N --seamline PATH`, with the lab of `dad3067c`, on an otherwise idle AMD EPYC with 32 virtual cores. Both builds had link-time optimisation, and took turns.
`dad3067c` differs from `49797d0` only in negotiating its format, so the second figure in each cell also shows the spread between runs.

| `49797d0`; `dad3067c` | seed 7142861 | 7142862 | 7142863 |
| --- | ---: | ---: | ---: |
| violations; at rest | 0, yes; 0, yes | 0, yes; 0, yes | 0, yes; 0, yes |
| edits a second | 16,468; 16,468 | 16,445; 16,443 | 16,246; 16,271 |
| tap to gate, p50, ms | 104; 106 | 105; 104 | 106; 104 |
| the same from held rights | 102; 104 | 103; 102 | 103; 101 |
| tap to gate, p99, ms | 218; 239 | 259; 250 | 268; 260 |
| scan to gate, p99, ms | 132; 150 | 136; 134 | 135; 134 |
| false refusals, % | 0; 0.01 | 0.42; 0 | 1.01; 1.39 |
| devices' syncs for each action | 10.8; 10.7 | 10.7; 10.8 | 10.7; 10.8 |
| of those, gates' | 5.8; 5.7 | 5.7; 5.8 | 5.7; 5.8 |
| gates' CPU for each row, µs | 45.0; 43.5 | 44.8; 44.5 | 45.3; 45.5 |
| gates' writes for each row, bytes | 399; 399 | 401; 396 | 395; 399 |
| servers' CPU for each sale, µs | 1,396; 1,319 | 1,350; 1,339 | 1,387; 1,390 |
| servers' writes for each sale, kB | 16.8; 16.9 | 16.3; 16.4 | 16.8; 16.8 |
| between servers for each sale, kB | 2.76; 2.77 | 2.63; 2.64 | 2.76; 2.78 |
| worst server starved, % | 6.5; 10.2 | 8.2; 7.3 | 8.9; 7.0 |

The servers had no cores of their own, and were starved for over 5% of each run, so the times are an upper bound. The machine was 23 to 25 cores busy: gates 8.9, and tills 7.1.

With 10 ms syncs, the floor for a sale from held rights is about 53 ms: two syncs at the till, one at the gate, 20 ms of network and the servers' commit. The median is twice that.
