# Against release 0.1.0

`49797d0` (0.1.0) and `149ab285`, both with link-time optimisation, on an otherwise idle AMD EPYC with 32 virtual cores. Own disks take 10 ms on devices and 0.5 ms on servers. The real disk is a virtual one, with ext4. Bold figures miss a limit of the workload's file. In every run a server was starved of CPU for over 5% of the time, which the lab counts as a miss, so the times are an upper bound.

## The peak

The two took turns, the release first, on own disks, under the lab and the whole `peak.toml` of `149ab285`. The seeds are that hash plus 1 to 3.

    seamline-lab run workloads/peak.toml --own-disks --preload tills --seed N --seamline PATH --report r.json

All six runs converged and came to rest, with no violation or leaked unit.

| `49797d0`; `149ab285` | seed 345682566 | 345682567 | 345682568 |
| --- | ---: | ---: | ---: |
| edits a second | 16,865; 16,881 | 16,842; 16,874 | 16,977; 16,991 |
| a sale from the assortment at the till, p50, ms | 33.9; 22.8 | 34.0; 22.9 | 32.8; 22.9 |
| tap to gate, p50, ms | 111; 65.1 | 110; 65.6 | 102; 65.5 |
| tap to gate, p99, ms | **265**; 117 | 220; 119 | 191; 118 |
| the p50 from held rights, ms | 108; 63.5 | 107; 64.0 | 100; 63.9 |
| the p50 with a claim at the site's seam, ms | 184; 104 | 184; 105 | 168; 104 |
| scan to gate, p99, ms | 213; 86 | 145; 87 | 129; 86 |
| false refusals, % | 0.00; 0.00 | 0.00; 0.01 | 0.00; 0.00 |
| devices' syncs for each action | 10.5; 6.1 | 10.7; 6.2 | 10.8; 6.1 |
| a gate's CPU for each row, µs | 43.5; 41.9 | 43.7; 42.1 | 42.6; 42.5 |
| a gate's writes for each row, bytes | 397; 291 | 396; 287 | 397; 285 |
| servers' CPU for each sale, µs | 1,306; 1,350 | 1,284; 1,368 | 1,218; 1,340 |
| servers' writes for each sale, kB | 15.5; 4.7 | 15.9; 4.8 | 15.5; 4.6 |
| between servers for each sale, kB | 2.5; 1.8 | 2.5; 1.8 | 2.4; 1.7 |
| cores busy | 21.8; 24.2 | 22.1; 23.7 | 22.5; 25.0 |
| worst server starved, % | 15.3; 7.5 | 13.4; 7.7 | 5.6; 7.3 |
| the cores' wait for the host's, s | 189; 28 (with the rush below) | 170; 25 | 9; 7 |

The host was busier during the release's first two runs, so the third round is the fair one: a p99 of 118 ms against 191, and a p50 of 66 against 102. The release's first run also missed `served_p99_ms`.

The new build's servers use 3 to 10% more CPU for each sale, and it keeps about two more cores busy. A near claim adds 40 to 41 ms, against the release's 68 to 76, and still misses the target of 35.

## The rush on one real disk

Once, at `149ab285`, after its first peak run. The seed is the one on which [`05bf0ab9` sold 37% of the large rush's seats](one-real-disk.md). That run was on another machine of the same kind, under its own lab.

    seamline-lab run workloads/flash.toml --seed 96406208 --scratch scratch --report f.json

It converged and came to rest, with no violation or leaked unit. Nobody was falsely told "sold out".

| | `05bf0ab9`, earlier | `149ab285` | limit |
| --- | ---: | ---: | ---: |
| the large rush's seats sold, % | **37.2** | 100 | 100 |
| the small rush's, % | 100 | 100 | 100 |
| false refusals, % | **92.5** | **69.7** | 1 |
| idle refusals, % | 92.5 | 52.8 | |
| winners' p99, ms | **6,053** | **5,439** | 500 |
| losers' p99, ms | 90 | **5,228** | 100 |
| the rise in others' p99, ms | **9,881** | **11,840** | 25 |
| tap to gate, p50; p99, ms | 284; 9,916 | 168; 9,736 | |
| `flash_seam_entries` | | 992 | 3,000 |
| worst server starved, % | 12.0 | 10.9 | |

Both rushes now sell every seat, but on one shared disk the workload still misses four of its limits. Losers' p99, which met its limit before, is now 5 s. Why was not looked into.
