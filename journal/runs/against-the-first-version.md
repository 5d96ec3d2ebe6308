# Against the first version, and against PostgreSQL

Each run had an otherwise idle AMD EPYC with 32 virtual cores, and a build without link-time optimisation. Own disks take 10 ms on devices and 0.5 ms on servers. The real disk is a virtual one, with ext4.

## The peak: `947f233` and `c0a4d1ca`

The two took turns, on own disks, under the lab of `c0a4d1ca`. `peak.toml` was cut to 30 s, with no past sales.

    sed -e 's/^duration_s = .*/duration_s = 30/' -e '/^preload_sales/d' workloads/peak.toml >short.toml
    seamline-lab run short.toml --own-disks --preload tills --seed N --seamline PATH --report r.json

All six runs converged and came to rest, with no violation or leaked unit. The hypervisor's other tenants spoiled the third round: the cores waited 475 s in all for the host's during the old build's run, against 68 and 2 s in the other rounds.

| `947f233`; `c0a4d1ca` | seed 3232027083 | 3232027084 | 3232027085 |
| --- | ---: | ---: | ---: |
| edits a second | 16,906; 16,902 | 16,529; 16,359 | 15,931; 15,698 |
| a sale from the assortment at the till, p50, ms | 23.2; 26.2 | 22.5; 24.5 | 40.8; 49.9 |
| tap to gate, p50, ms | 77.5; 77.0 | 74.1; 70.8 | 172; 141 |
| tap to gate, p99, ms | 196; 163 | 197; 138 | 483; 480 |
| the p50 with a claim at the site's seam, ms | 121; 127 | 112; 115 | 225; 247 |
| the p50 from held rights, new build only, ms | 74.8 | 68.9 | 126 |
| scan to gate, p99, ms | 98; 119 | 77; 97 | 281; 370 |
| false refusals, % | 0; 0 | 0; 0 | 31.8; 5.9 |
| devices' syncs for each action | 1.81; 5.89 | 1.80; 6.00 | 1.73; 4.78 |
| a gate's CPU for each row, µs | 28.9; 43.6 | 25.3; 45.8 | 27.9; 36.3 |
| a gate's writes for each row, bytes | 493; 221 | 505; 226 | 475; 203 |
| servers' CPU for each sale, µs | 1,591; 1,377 | 1,602; 1,485 | 1,302; 1,435 |
| servers' writes for each sale, kB | 4.5; 3.8 | 4.9; 4.1 | 5.4; 6.0 |
| between servers for each sale, kB | 2.4; 1.3 | 2.6; 1.4 | 2.9; 2.0 |
| cores busy | 21.4; 23.8 | 16.7; 25.4 | 16.3; 20.8 |
| worst server starved, % | 14.7; 18.5 | 11.7; 12.8 | 47.1; 47.0 |

In the two quieter rounds the new build has the shorter tail for sales, and about the same median. It is slower at the till and for scans, its devices sync three times as often, and its gates use more CPU.

## Doors open, and a drawn world

Both are at `c0a4d1ca`, on own disks.

`seamline-lab run workloads/doors-open.toml --own-disks --preload tills --seed 3232027083` met the file's limits, with no violation, leak or false refusal. Tap to gate had a p50 of 68 ms and a p99 of 123, scan to gate a p99 of 91, and the fault window 463. A near claim added 43 ms to the median of 66. The worst server was starved for 7.4%.

`scripts/drawn-worlds run FOLDER -- --own-disks` had time for one world of its ten, 136540, and was stopped during the next. That world had no violation, but ran while the host was busy, so its figures do not count: a server was starved for 35%. Its p99 was 347 ms, its fault window 532 ms, its idle refusals 0 and its `due_fill` 85.9%.

## A season's operations

`seamline-lab season --gigabytes 20 --seed 6715 --scratch /var/tmp`, once, at `c0a4d1ca`, on the real disk. Each server had 20.3 GB. The cores waited 374 s for the host's over this run and the peak run before it. Bold figures miss their limits.

| | took, s | limit, s | p99 meanwhile, ms (250) |
| --- | ---: | ---: | ---: |
| calm trade | | | 56 |
| one item's stock | 0.034 | 0.1 | 57 |
| a site's stock, in 221 MB | 4.7 | 10 | 58 |
| takings | **1.33** | 1 | 63 |
| a gate's first sync | 7.0 | 10 | 57 |
| a restart | 2.2 | 5 | 118 |
| a backup | 43 | 135 | 65 |
| a restore | 102 | 135 | **3,055** |
| a rebuild | **308** | 300 | **318** |

## PostgreSQL

`seamline-lab saturate --against postgres --seed N`, at `a5cdb7b4`, on the real disk, with PostgreSQL 15.18.

| Seamline; PostgreSQL | seed 2781722549 | 2781722551 | 2781722553 |
| --- | ---: | ---: | ---: |
| sales a second | 18,370; 6,487 | 16,667; 6,916 | 21,461; 7,220 |
| servers' CPU for each sale, µs | 198.5; 448.5 | 217.6; 439.7 | 174.0; 423.9 |
| lag at that rate, p99, ms | 780; 8 | 540; 28 | 742; 27 |
| ratio of sales for each CPU-second | 2.26 | 2.02 | 2.44 |

The median is 2.26, and the target 2.0. Against the cheapest step of PostgreSQL's sweep, the first ratio would be 2.07 and the third 2.26.

## Saying "sold out" sooner

A trial of that change, which also gathered an item's slices a second later, took turns with `a5cdb7b4`: once each, on seed 6, nine servers and own disks, with `--preload bulk`. No run had a violation.
The first world had 1,000 devices, 20,000 items of which half were shared, and 4,500 actions a second for 40 s. The second had 1,200 devices, 300,000 items, and 6,500 actions a second for 60 s, with a site cut off for 25 s.

| before; after | first world | second |
| --- | ---: | ---: |
| customers turned away | 97,943; 39,467 | 45,134; 42,431 |
| false refusals, % | 0.117; 0.016 | 0.012; 0 |
| tap to gate, p99, ms | 197; 190 | 187; 177 |
| a live answer, p99, ms | 149; 151 | 141; 117 |
| `due_fill`, % | | 93.8; 92.0 |
