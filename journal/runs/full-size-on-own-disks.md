# Full size, on own disks

**The questions.** One machine of 32 cores carries 3,000 devices, six servers and a rush of 15,000 requests a second, and is then full. So only more machines can answer these:

1. With syncs of 10 ms on all 18,000 devices, where is the tail of tap to gate now, and what does a rush of 50,000 requests a second do to it? This needs `season.toml`'s fleet, but none of its history.
2. Do the times hold when the servers have the season's 200 GB, and what do 30 servers on real disks write for a sale?

Each of 30 servers had a virtual machine of 4 cores (AMD EPYC) and a real disk, with `--server-cores 0-2`. The devices ran on 24 machines of 8 cores. The builds had link-time optimisation.

## Without history

One run of `87cbd66b`, on `season.toml` with no past sales, seed 24675. It cost 82 core-hours. **It kept every promise, and missed eight limits.**
From outside, the median machine was 68% busy in the rush, and the busiest 87%. The hypervisor took 1 to 35% of each machine's time, and up to 62% for five seconds, so the times are an upper bound.

| | 0.1.0, with free syncs on devices | this run | limit |
| --- | ---: | ---: | ---: |
| edits a second | 61,343 | **56,393** | 60,000 |
| tap to gate, p50; p99, ms | 70; 610 | 142; **928** | 250 |
| the worst 5 s of a server's death, ms | 1,083 | **1,675** | 1,000 |
| due fill; false refusals, % | 93.6; 1.0 | 98.7; **7.7** | 95; 1 |
| the rush: winners; losers; bystanders' rise, ms | 407; 391; 179 | **660; 246; 387** | 500; 100; 25 |
| for each sale: servers' writes; links, kB | 78; 15.6 | **64.9; 18.7** | 25; 8 |
| for each sale: servers' CPU, µs | 1,931 | 2,465 | |
| batches a second; devices that changed servers | 2,717; 4,568 | 3,641; 15,008 | |

The seeds differ. This one's world is scarcer: 1.8 million customers found an item off the shelf, against 0.7 million. Only 0.2% of due requests were refused, so the rate of edits is the world's, and not the store's.

- 7.3% of sales took over 250 ms. The longest leg was the wait for rights in 60% of them, and in 80 to 99% when the machines were calm. One sale in five claimed.
- Sealing decisions at once made a third more batches, and so more bytes between servers. Six servers had not shown that.
- The lead changed 22 times, with one server killed. A server that is starved for a moment hands its seams over and takes them back, and each move costs about a second at the p99.
- The final reads still took 284 s. Sharing a site's books among its three offices brought those to 55 s, but the root's stock report took 107 s, twice, on idle servers.
