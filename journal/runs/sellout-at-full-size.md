# The sell-out at full size, twice

`workloads/sellout.toml`, unreduced: 18,000 device processes and 30 servers, with two servers on each of 15 machines of 8 virtual cores, and the devices on 35 others, and then on 25.
One run at each commit. The machines were virtual, and their hosts stole much of their time (up to 29% in the second run), so **the lab counts the times of neither run.** They were made to find what a small fleet hides.

| | `813822c` | `d18bc8f` | target |
| --- | ---: | ---: | ---: |
| violations | **18** | 0 | 0 |
| tap to gate at the worst site, p50; p99 | 183 ms; **102 s** | 102 ms; **570 ms** | 250 ms |
| served, p99 | **never** | **never** | 250 ms |
| live answer, p99 | **313 ms** | **269 ms** | 200 ms |
| worst 5 s of the split; of a server's death | **143 s; 127 s** | **40 s**; 1.7 s | 2 s |
| catching up, p99 | 2.1 s | 2.7 s | 10 s |
| idle refusals; passed over, p99 | **207%; 132 s** | **45%; 15 s** | 1%; 1 s |
| due fill; due refused | 97%; 5.1% | 97%; 3.6% | |
| flash: sold; winners' p99; losers' p99 | **96%; 612 ms; 378 ms** | all; 407 ms; **472 ms** | all; 500 ms; 100 ms |
| sales confirmed | 1.50 million | 1.87 million | |
| server CPU a sale | 5.7 ms | 3.9 ms | |
| between all servers | 559 MB/s | 242 MB/s | |

In the second run the servers' threads ran in real time on three cores each, and `device_bytes_per_s` was raised, in the vain hope of shortening the final reads.

## What the first run found

- **A server that was behind stayed behind,** and was given its seams back. [That is fixed](../decisions/catching-up-with-the-flood.md). In the second run the four split servers were level within 6, 6, 6 and 24 s.
- **Levels never came to rest.** The 18 violations were of `no_leak`. We followed four of the 120 units through the record. Each was with one till in the first stock report and with another in the second,
  three minutes later, although trade had ended. So they were not lost, but moving, and the reads of the tills' holdings missed them.

## What is left

- **A far claim is too slow.** In calm seconds p99 was 300 to 400 ms, and 94% of the sales over 250 ms had waited longest for rights. 43% of sales claimed.
- **Six sites that return into the rush** raise p99 to between 1 and 2 s for about 20 s. The longest leg is again the wait for rights.
- **The split's 40 s** were also waits for rights, and they all ended as it healed. Two of one stock scope's three voters were on the far side, so we infer that sales of its items were left pending.
  "None now" would be true, and final.
- **Idle refusals** are unexplained. The split may account for many.
- **The final reads** took 400 to 500 s, most of it for two stock reports of the tour's 400,000 items.
