# Backing up, restoring and rebuilding 20 GB

## The problem, and the floor

The aim is 150 MB of live data a second for a backup and a restore, and 67 for a rebuild. A backup fetched one page, compressed it and slept. A restore wrote each row through
RocksDB's memtable once for its scratch state, and again for each host. A rebuild ran at its limit of 64 MiB a second.

One thread reads a snapshot at about 400 MB a second, which is the floor of a backup for each host. One decompresses and decodes at about 800, which is that of a restore's first stage.
A restore must also freeze every item, at some 30 µs each, and write each server's files.

## What each change gained

One site with 2 million sales and 500,000 items, 2.3 GB, in memory, on 8 cores with no trade. Each figure is one run, in MB a second.

| change | backup | restore | rebuild |
| --- | --- | --- | --- |
| before | 26 | 27 | 63 |
| A window of pages, a zstd frame for each, no decoding to find tombstones, and a limit of 256 MiB a second. These were not measured apart. | 246 | | 129 |
| Sorted files, written once and copied to each server. | | 87 | |
| Eight threads draft the freezing, and the scratch state has no filter. | | 189 | |
| *Lost:* a page's entries in one buffer. | 258 | | 137 |

The one buffer gained 5%, and needed an encoding by hand that the check of released types cannot follow. The commit "Keep a page of entries as the list that format 33 defines" takes it out.

## At full size

`seamline-lab season --seed 4071 --only restart,backup,restore,rebuild`, once, on 32 idle cores without LTO: 20.3 GB and 2 million items on each of three servers, which share one disk and sell 2,000 a second.

| | took | limit | tap to gate, p99 | memory |
| --- | --- | --- | --- | --- |
| restart | 2.0 s | 5 s | 157 ms | |
| backup | 52 s | 135 s | 67 ms | 207 MB |
| restore | **158 s** | 135 s | 62 ms | 795 MB |
| rebuild | 221 s | 300 s | 67 ms | 1.5 GB |

The restore misses, at 129 MB a second. At 1.5 GB a quarter of it is reading, half is freezing, and a quarter is copying. Freezing still merges and drafts by turns.
Since that run six threads do the copying. With `cp` and `sync` of 1.2 GB, six took 0.8 to 1.0 s where one took 2.2 to 4.0. The restore has not been measured again at full size.

## What went wrong

Copying the scratch state, in place of its rows, also copied its tombstones. All of a restore's changes have one stamp, so collecting a tombstone deleted a row that had been written again.
No system test noticed. The simulator did, in 18 of 300 seeds, before the change was merged. A state with no cut now leaves no tombstones.

Servers could share the sorted files by hard links, which would save the copying. We do not, since one bad sector would then harm every server on that disk.
