# A season's operations

`seamline-lab season --seed 1`: three servers with 20.3 GB of live data each and 2 million items, selling 2,000 a second. They shared 8 cores and one real disk, and the tills and the operations had 8 more cores.
Builds ran on the machine's other cores and on the same disk. There was no link-time optimisation. Each figure is from one run, and the operations were split over several runs with `--only`.

| | limit | at `7a24c041` | at `7c75832a` | p99 meanwhile |
| --- | ---: | ---: | ---: | ---: |
| calm trade | | | | 55 ms |
| one item's stock | 100 ms | 17 ms | 22 ms | 55 ms |
| all of a site's 428,000 items | 10 s, 300 MB | 78.5 s, 1,694 MB | 3.4 s, 219 MB | 55 ms |
| takings of 1.13 million sales, the first time | 1 s | 13.4 s | **2.2 s** | 58 ms |
| a gate's first sync of as many | 10 s | 16.4 s | 6.7 s | 54 ms |
| a restart | 5 s | 2.2 s | 2.6 s | 153 ms |
| rebuilding an empty server | 300 s | | 194 s | **410 ms** |
| a backup | 150 MB/s | | 42 s: 484 MB/s | 61 ms |
| a restore onto three servers | 150 MB/s | | 91 s: 224 MB/s | **1,269 ms** |

The last two rows are at `9c8b59bd`. The restore wrote 23 GB to the disk that the live servers sync on, which is the likely cause of its p99. It was not tried on another disk.
No server had more than 1.5 GB resident. A run between those two commits took 1.7 s for the takings.
At `644fcd98`, with only 4.6 GB, neither a backup nor a rebuild had ended after 70 s, and the p99 during that slower rebuild was 73 ms.

The clients have no disks and no distance, so a real fleet's p99 would be higher. The limit on it is 250 ms.

One more run, at `d1cb1635`, had an idle machine of 32 cores. One item's stock took 33 ms, a site's 4.4 s in 223 MB, the takings **1.39 s**, a first sync 7.0 s, a restart 2.5 s and a rebuild 213 s. The p99 was 104 ms in the restart, and at most 62 ms otherwise.
