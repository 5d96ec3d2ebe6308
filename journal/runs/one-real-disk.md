# Whole workloads on one real disk

`05bf0ab9` with link-time optimisation, on an otherwise idle AMD EPYC with 32 virtual cores. Every device and server shared one virtual disk, with ext4. The seeds are that hash plus 1 to 7.

    seamline-lab run workloads/NAME.toml --seed N --scratch scratch --report r.json

All seven runs converged and came to rest, with no violation and no leaked unit. A third of the fleet meets its limits. The whole fleet does not, and **the large rush of `flash.toml` sold only 37% of its seats**. A server was starved of CPU for over 5% of every run, so the times are an upper bound.

## The disk's roofline

Each process overwrote 4 KiB of a file of its own and called `fdatasync`, as fast as it could for 3 s. Each cell has the figure before the runs, and after them.

| processes | syncs a second | p50, ms | p99, ms |
| ---: | ---: | ---: | ---: |
| 1 | 7,550; 6,552 | 0.12; 0.15 | 0.25; 0.26 |
| 64 | 35,650; 36,840 | 1.7; 1.7 | 3.2; 3.5 |
| 1,000 | 17,940; 17,098 | 56; 59 | 70; 80 |
| 3,000 | 15,885; 15,869 | 189; 189 | 207; 216 |

## A third of the fleet

This is `peak.toml` with 1,000 devices, 40,000 items, no past sales, and 2,000 actions a second for 15 s.

| | seed 96406202 | 96406203 | 96406204 | target |
| --- | ---: | ---: | ---: | ---: |
| edits a second | 6,522 | 6,358 | 6,596 | 6,000 |
| a sale from the assortment at the till, p50, ms | 4.0 | 3.9 | 3.6 | |
| tap to gate, p50; p99, ms | 49; 104 | 49; 119 | 47; 124 | p99 150 |
| scan to gate, p99, ms | 78 | 94 | 81 | |
| false refusals | 0 | 0 | 0 | 1% |
| devices' syncs for each action | 5.15 | 5.15 | 5.20 | |
| worst server starved, % | 7.7 | 7.7 | 7.3 | |

## The whole workloads, once each

Bold figures miss a limit of the file.

| | `peak` | `faults` | `offline` | `flash` |
| --- | ---: | ---: | ---: | ---: |
| seed | 96406205 | 96406206 | 96406207 | 96406208 |
| edits a second | 16,384 | 11,138 | 6,714 | 8,537 |
| sales confirmed | 318,514 | 432,058 | 170,135 | 160,488 |
| a sale from the assortment at the till, p50, ms | 342 | 82 | 5.2 | 91 |
| tap to gate, p50; p99, ms | 869; **2,692** | 256; **863** | 65; **6,653** | 284; 9,916 |
| scan to gate, p99, ms | **1,558** | 570 | 9,370 | 9,428 |
| false refusals, % | **14.3** | **17.1** | 0 | **92.5** (3.6 in ordinary trade) |
| idle refusals, % | 0 | 0 | 0 | 92.5 |
| the longest leg of slow sales: rights; till; receipt; gate, % | 17; 66; 7; 10 | 32; 33; 15; 20 | 20; 25; 17; 38 | 23; 49; 11; 17 |
| devices' moves | 0 | 9,428 | 1,076 | 0 |
| devices' syncs for each action | 2.13 | 3.58 | 5.41 | 1.24 |
| so devices' syncs a second, over the whole run | 10,700 | 12,500 | 10,700 | 10,100 |
| the roofline for 3,000 processes, just afterwards | 15,490 | 16,542 | 13,860 | 16,626 |
| written to the disk, MB a second | 146 | 160 | 188 | 112 |
| a gate's CPU, µs, and writes, bytes, for each row | 24; 253 | 53; 441 | 25; 402 | 60; 364 |
| cores busy; worst server starved, % | 23; 8.6 | 22; 8.7 | 15; 7.1 | 22; 12.0 |

- **`faults`:** the seven windows had a p99 of 1,765, **3,012**, 1,868, 1,102, 1,633, 1,720 and 1,170 ms. 11,307 units were stranded.
- **`offline`:** every offline sale was served. The backlog had receipts in 19.8 s, and showed in 25.8 s. 5.3% of sales took over 500 ms.
- **`flash`:** the rush of 50,000 requests a second sold **37.2%** of its 3,000 seats, and the small rush all of its own. Winners' p99 was **6,053 ms** and losers' 90 ms. Others' p99 rose by **9,881 ms**. Nobody was falsely told "sold out". Why the seats went unsold was not looked into.

The devices alone made 60 to 80% of the roofline's syncs, and the disk wrote two to three times the roofline's bytes. The false refusals of `peak` are twice [an earlier run's](the-peak-after-the-speed-work.md) 7.5%, on another seed.
