# What a gate costs

**The problem.** A gate in `peak.toml` spends 42 µs on a row and should spend 22. It writes 287 bytes for a row and should write 200, and on a real disk it seemed to write 5,000. A first sync of a million sales took 15.5 s against a limit of 10.

## CPU: still missed

A busy gate gets 50 cuts a second of 14 rows each, and spends 560 µs on each cut. This is a profile with call graphs of 20 gates at one site, with own disks and no link-time optimisation.

| step | share |
| --- | ---: |
| the kernel: four wake-ups for each cut, system calls, and the lab's trap | 34% |
| turning rows into a JSON event, and writing it | 14% |
| entering rows in the tree of this turn's changes | 10% |
| encoding, compressing and noting the cut | 8% |
| TLS and decoding | 5% |
| the live query | 5% |
| the replica's two polls | 4% |
| the runtime, the gate's own scans, and the rest | 20% |

The kernel's share alone is 14 µs a row. The rest looks like cache misses, since it sits in the allocator and in comparing keys. The same code costs 18 to 21 µs a row when a full disk makes cuts ten or more times as large. So the cost follows the tempo, and the limits on latency set the tempo.

| tried | result |
| --- | --- |
| keys inside the tree's nodes (`d72df0f0`, removed in `44cbfca3`) | That step fell from 10.0% to 8.6%. The total was 41.2 µs, against 40.5 to 43.1 without. |
| parsing a sale's key once, and not preparing to read an empty outbox | Under 1% in the profile, and nothing in the total. Kept, since they are small. |
| syncing on the driver's own thread | Not built. It would save two wake-ups, about 18%, but a hung disk would stop `status`, refusals and uploads. |
| a cut every 30 ms in place of 20 | Not built. By estimate it saves a fifth, and costs 5 ms of a median that has 4 to spare. |

## Bytes

The 5,000 bytes were the kernel's count. It cached each 64 KiB by which a ring grew as one piece, and counted all of it whenever a frame overwrote a sector: 65,536 bytes for each 1 KiB write in a small test, and 4,096 once the file was grown a page at a time. Rings now grow that way.
`peak.toml` for 30 s on a real disk then counted 124 to 187 bytes a row, where an earlier and longer run had 396.

With own disks that changes nothing, and the target is still missed: 226 in 30 s. A ring is written blank before its first use, so a new gate writes each frame twice until both rings have had a turn. That takes about as long as a whole run of the lab.

## A first sync

The device was not the limit. A scan was charged its bytes *read*, about 137 a row, against the device's 8 MiB a second.

| option | verdict |
| --- | --- |
| a deeper bucket, or a higher rate | Not built. A tampered device would get it too. |
| **charge the bytes sent, and front-code the keys of a page** | 15.5, 15.3 and 15.6 s became 6.4, 6.6 and 6.4. |

The two halves were not measured apart. The bytes read still count against the device's share of the server's time, so one device's scans may now take a fifth of the store's thread by their price, where the bytes had held them to a fifteenth.
That was a JSON-lines gate beside three idle servers, with files in memory. `seamline-lab season --only first-sync` measures the same under trade.

## Resting a shared disk

`peak.toml` for 30 s with no past sales, on one real disk, one run each. `0baf5177` let a disk rest for longer when few rows waited, so that tills would leave the disk to sales and gates. It was removed in `d3b04e4d`.

| longest rest | syncs a second | a held sale at the till, p50 | tap to gate, p50 and p99 |
| --- | ---: | ---: | ---: |
| 80 ms, on a machine whose host was starving it | 4,500 | 1,891 ms | 7,651 and 20,751 ms |
| 1 s | 10,500 | 278 | 866 and 2,315 |
| 4 s | 9,100 | 256 | 769 and 2,057 |

The first row says nothing of the rest. Even with next to no syncs for tills' cuts, each sync queued for 130 ms: 4,000 sales and 1,000 other edits a second want 9,000 syncs by themselves. A longer rest would only make a handheld with an uneven disk of its own show rows late.

A third of `faults.toml` (1,000 devices at a third of the rate, no past sales, seed 40571) came to rest on a real disk with no violation, at 49 and 150 ms. Its gates counted 1,486 bytes a row, since a cut of three rows still costs a page.
