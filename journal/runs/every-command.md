# Every command, at a usual size and at ten times that

All runs had cores of their own on a machine that was otherwise heavily loaded. Each cell is one run.

## With a season's data

`seamline-lab season --seed 1 --only item-stock,site-stock,takings`: three servers with 20.3 GB each on a real disk, 2 million items, 16 cores, and 2,000 sales a second, whose p99 stayed at 50 to 68 ms.
The servers had just started, so nothing was in [their memory](../decisions/summaries.md).

| | before | after, two runs | limit |
| --- | ---: | ---: | ---: |
| one item's stock | 17 ms | 21 ms, 21 ms | 100 ms |
| a site's stock, 427,592 items | 78.5 s, 1,694 MB | 3.1 s, 3.0 s; 221 MB | 10 s, 300 MB |
| takings of 1.13 million sales | 13.4 s | **1.06 s**, 0.95 s | 1 s |

Takings took 1.52 s before two more threads shared the decoding.

## The audit at peak trade

`testing/timings/audit.py`, on 16 cores, from empty books, with 14,520 sales a second for 80 s: the audit's answer was at most 17 s old, and 3 to 7 s in the last 40 s. It had no doubt and raised no alarm.
The console took 0.4 of a core, and the p99 was 178 ms. Before it asked for the next changes while examining the last, the worst age was 23 s. The audit was not run on a season's data.

## The rest

`testing/timings/run.py`, on 8 cores, with the disks in memory. Times are in ms: the first call, and after a slash the median of its repeats. Memory is shown from 100 MB.

- **Usual** is a day of 100,000 sales, 20,000 items at the site and as many at the root. **Ten times** is a day of a million, 200,000 items at the site, and 2 million at the root.
- 2,000 sales a second went on for the first one to three minutes, so the later rows had idle servers, and each run left more history for the next. The larger "before" had no cores of its own.
- Through each interface after JSON lines, only the calls that depend on the size were timed, with a few others. Kotlin and Swift were not timed, nor were the commands that change a cluster.

| call | usual, before | usual, after | ten times, before | ten times, after |
| --- | ---: | ---: | ---: | ---: |
| cli: import | 1062 | 896 | 125030 (670 MB) |  |
| json: stock of the busiest item | 251 / 310 | 21 / 79 | 285 / 519 | 140 / 140 |
| json: stock of an unsold item | 3 / 3 | 2 / 3 | 122 / 54 | 9 / 9 |
| json: stock of a site, touched | 4688 / 4832 (144 MB) | 922 / 1008 | 20682 (315 MB) | 4196 / 4075 (119 MB) |
| json: stock of a site, all | 5302 / 5528 (162 MB) | 1045 / 1052 | 20678 (536 MB) | 4530 / 4407 (163 MB) |
| json: stock of the root, touched | 360 / 411 | 56 / 75 | 28651 (2252 MB) | 1667 / 292 |
| json: takings of the day | 1021 / 1072 | 154 / 5 | 14182 / 12608 | 979 / 13 |
| json: find_orders, no match, one day | 1777 / 2109 | 105 / 2 | 20758 | 954 / 9 |
| json: find_orders, no match | 5074 / 6513 | 172 / 7 | 41989 | 2331 / 48 |
| json: find_orders, many match | 38 / 32 | 3 / 3 | 68 / 125 | 7 / 9 |
| json: status | 0 / 0 | 0 / 0 | 1 / 0 | 0 / 0 |
| json: sync | 1 / 1 | 1 / 1 | 1 / 4 | 1 / 1 |
| json: holdings | 0 / 0 | 0 / 0 | 1 / 0 | 0 / 0 |
| json: shortages | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| json: catalog | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| json: items | 28 / 11 | 9 / 9 | 74 / 27 | 11 / 12 |
| json: reservations | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| json: commit | 0 / 0 | 0 / 0 | 2 / 0 | 0 / 0 |
| json: read | 0 / 0 | 0 / 0 | 0 / 0 | 1 / 1 |
| json: fetch | 1 / 1 | 2 / 1 | 18 / 2 | 3 / 4 |
| json: order | 1 / 1 | 2 / 1 | 3 / 3 | 4 / 3 |
| json: codes | 1 / 1 | 1 / 1 | 1 / 1 | 2 / 2 |
| json: note | 0 / 0 | 0 / 0 | 1 / 0 | 0 / 0 |
| json: seat_map | 18 / 6 | 11 / 5 | 24 / 21 | 10 / 7 |
| json: set_item | 18 / 12 | 17 / 16 | 26 / 23 | 22 / 13 |
| json: held_by | 6 / 4 | 4 / 4 | 27 / 23 | 8 / 7 |
| json: add_stock | 8 / 7 | 5 / 5 | 19 / 30 | 8 / 10 |
| json: withdraw | 8 / 5 | 3 / 5 | 16 / 13 | 12 / 8 |
| json: hold | 8 / 0 | 4 / 0 | 19 / 0 | 11 / 0 |
| json: prepare | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| json: hand_back | 2 / 0 | 0 / 0 | 1 / 0 | 0 / 0 |
| json: takings | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| json: gate_list | 1 / 1 | 1 / 1 | 0 / 1 | 2 / 2 |
| json: forget_day | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| json: audit | 317 / 308 | 288 / 275 | 7859 / 5452 | 2931 / 3041 |
| json: create_items | 4 / 4 | 5 / 4 | 37 / 39 | 7 / 4 |
| json: sell | 5 / 4 | 6 / 6 | 13 / 19 | 4 / 7 |
| json: sell and void | 5 / 6 | 8 / 5 | 16 / 26 | 20 / 7 |
| json: reserve and confirm | 7 / 5 | 5 / 9 | 9 / 7 | 11 / 10 |
| json: reserve and cancel | 5 / 5 | 5 / 9 | 12 / 14 | 9 / 12 |
| json: refund | 1 / 1 | 1 / 1 | 1 / 0 | 0 / 0 |
| json: upgrade | 4 / 5 | 7 / 7 | 16 / 14 | 3 / 1 |
| json: transfer | 1 / 1 | 2 / 0 | 2 / 0 | 1 / 0 |
| json: scan | 1 / 2 | 1 / 1 | 11 / 1 | 1 / 1 |
| json: ticket | 0 / 0 | 0 / 0 | 2 / 0 | 0 / 0 |
| json: watch_gate of the day | 548 | 530 | 13348 | 13332 |
| json: watch_orders of the day | 1705 | 1681 | 24118 | 24117 |
| gateway: GET status | 4 / 1 | 4 / 1 | 4 / 1 | 4 / 1 |
| gateway: GET stock | 305 / 355 | 29 / 80 | 392 / 434 | 96 / 145 |
| gateway: GET takings | 1078 / 1073 | 14 / 9 | 10220 / 11223 | 48 / 14 |
| gateway: GET items | 22 / 20 | 24 / 20 | 29 / 21 | 13 / 16 |
| gateway: GET seats | 14 / 13 | 14 / 15 | 19 / 16 | 13 / 13 |
| gateway: GET rows | 17 / 13 | 12 / 11 | 14 / 17 | 11 / 11 |
| gateway: GET orders | 3 / 2 | 3 / 2 | 6 / 2 | 3 / 2 |
| gateway: POST sales | 16 / 16 | 16 / 13 | 33 / 20 | 10 / 11 |
| gateway: POST orders/search | 6508 / 6830 | 33 / 19 | 41902 | 204 / 51 |
| python: transact |  | 1 / 0 |  | 1 / 1 |
| python: read |  | 2 / 2 |  | 2 / 2 |
| python: sync |  | 329 / 1 |  | 364 / 2 |
| python: sell |  | 7 / 5 |  | 6 / 9 |
| python: order |  | 2 / 2 |  | 3 / 2 |
| python: item_report |  | 59 / 120 |  | 97 / 150 |
| python: stock_report |  | 1703 / 1654 |  | 4904 / 4645 |
| python: takings |  | 158 / 9 |  | 31 / 19 |
| python: find_orders |  | 251 / 13 |  | 167 / 145 |
| typescript: transact |  | 1 / 0 |  | 3 / 0 |
| typescript: read |  | 2 / 1 |  | 2 / 1 |
| typescript: sync |  | 330 / 2 |  | 323 / 3 |
| typescript: sell |  | 10 / 8 |  | 17 / 9 |
| typescript: order |  | 2 / 2 |  | 3 / 1 |
| typescript: stock of an item |  | 63 / 118 |  | 108 / 178 |
| typescript: stock of a site |  | 2092 / 1915 |  | 7704 / 6587 |
| typescript: takings |  | 10 / 7 |  | 13 / 11 |
| typescript: findOrders |  | 39 / 13 |  | 353 / 210 |
| console: cluster | 16 / 1 | 6 / 0 |  | 11 / 1 |
| console: devices | 17 / 1 | 5 / 1 |  | 15 / 1 |
| console: tap-to-gate | 7 / 1 | 1 / 0 |  | 3 / 1 |
| console: items?scope=north | 163 / 115 | 84 / 60 |  | 199 / 134 |
| console: items?scope=tour&search=nothing | 33 / 37 | 20 / 11 |  | 2003 / 1724 |
| console: item?scope=north&item=ware-0 | 95 / 80 | 39 / 36 |  | 92 / 73 |
| console: trade, until whole | 7166 | 5243 |  | 19267 |
| cli: token | 14 | 13 |  | 13 |
| cli: cluster show | 23 | 17 |  | 21 |
| cli: cluster devices | 43 | 32 |  | 38 |
| cli: cluster quarantine | 32 | 25 |  | 38 |
| cli: status devices | 27 | 24 |  | 34 |
| cli: status stock north | 79 | 106 |  | 186 |
| cli: status item north ware-0 | 60 | 63 |  | 114 |
| cli: status | 2024 | 2047 |  |  |
| cli: release-frozen | 7172 (160 MB) | 1854 |  | 6536 (131 MB) |
| cli: status alarms | 152957 | 40283 |  |  |
| cli: export north --day DAY --orders | 2745 | 2522 |  | 32648 |
| cli: export north --day DAY --ledger | 1429 | 1451 |  | 20133 |

## Further calls, and the commands that change a cluster

`run.py --upkeep` at `05bf0ab9`, once at each size, on 8 cores with the disks in memory and idle servers. The root had only as many items as the site. The till that was released had sold nothing.
Still not timed here: `init`, `password`, `move`, `salvage`, the `cluster` commands that add, move or remove servers or repair a seam, a few other small ones, the gateway's stream of changes and its deletions, and Python's gate and live queries.

| call | usual | ten times |
| --- | ---: | ---: |
| gateway: GET reservations | 1 / 1 | 1 / 0 |
| gateway: GET shortages | 1 / 0 | 0 / 0 |
| gateway: GET codes | 2 / 1 | 2 / 1 |
| gateway: POST stock/additions | 15 / 15 | 18 / 15 |
| gateway: POST stock/withdrawals | 15 / 15 | 16 / 14 |
| gateway: POST items | 22 / 22 | 22 / 23 |
| gateway: POST commits | 11 / 12 | 10 / 10 |
| gateway: POST sales, then refunds | 21 / 21 | 22 / 21 |
| gateway: POST sales, then voids | 23 / 21 | 19 / 21 |
| gateway: POST sales, then erasures | 12 / 10 | 16 / 11 |
| gateway: POST sales, then transfers | 20 / 22 | 20 / 21 |
| gateway: POST reservations, then reservations/confirmations | 11 / 10 | 10 / 14 |
| gateway: POST reservations, then reservations/cancellations | 3 / 2 | 2 / 2 |
| python: sell and refund | 5 / 5 | 6 / 5 |
| python: sell and upgrade | 7 / 8 | 9 / 9 |
| python: sell and void | 5 / 4 | 6 / 6 |
| python: sell and erase | 4 / 4 | 6 / 6 |
| python: reserve and confirm | 4 / 4 | 6 / 6 |
| python: reserve and cancel | 4 / 4 | 6 / 5 |
| python: reprint | 1 / 1 | 2 / 1 |
| python: admissions | 2 / 1 | 2 / 2 |
| python: note | 1 / 0 | 1 / 0 |
| python: catalog | 0 / 0 | 0 / 0 |
| python: seat_map | 27 / 25 | 30 / 27 |
| python: fetch | 5 / 4 | 5 / 4 |
| python: hold | 4 / 0 | 4 / 0 |
| python: holdings | 0 / 0 | 0 / 0 |
| python: hand_back | 1 / 0 | 1 / 1 |
| python: withdraw_stock | 3 / 4 | 3 / 4 |
| python: status | 0 / 0 | 0 / 0 |
| cli: cluster revoke DEVICE | 223 | 224 |
| cli: cluster reinstate DEVICE | 224 | 220 |
| cli: cluster discard DEVICE --accept-losing-edits | 224 | 222 |
| cli: cluster release DEVICE --accept-selling-twice | 224 | 225 |
| cli: cluster release DEVICE --accept-selling-twice --unordered | 51 | 53 |
| cli: cluster replace-after 900 | 215 | 215 |
| cli: cluster certificate-life 40000000 | 214 | 217 |
| cli: cluster renew-server 1 | 12 | 14 |
| cli: cluster add-scope south --hosts 1,2,3 | 214 | 219 |
| cli: backup backup.bin | 638 (116 MB) | 4069 (112 MB) |
| cli: restore backup.bin --into restored | 1621 (270 MB) | 9240 (410 MB) |
| cli: erase SALE | 363 | 380 |
| cli: erase --matching name=nobody --dry-run | 3409 | 31854 |
| cli: archive day.bin --site north --day DAY --past DAY | 24505 | 245013 |
| cli: archive day.bin --check | 319 | 3585 |

In earlier runs of that build, the first takings took 82 and 616 ms, the page of trade 1.2 and 11 s, an export of orders 1.9 and 29 s, and one of the ledger 1.5 and 14 s. `status alarms` took 31 s at the usual size.

## What is still slow

- **`archive`** removes 4,000 sales a second, so a day of a million takes four minutes.
- **`erase --matching`** reads every order, at some 40,000 a second.
- **`status alarms`** makes a whole pass, at about 7,000 to 10,000 sales a second. At the larger size, with some 2 million sales, it had not ended after 5 minutes.
- **Watching or exporting a whole day** is bound by a device's 8 MB a second.
- **The busiest item** has 700 to 1,000 holders here, since each run leaves its tills' rights behind. Its report reads their loans, rights and names, and so passes 100 ms at the larger size.
- **The page of trade** reads the whole ledger.
