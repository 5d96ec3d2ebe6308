# Full size, on own disks

**The questions.** One machine of 32 cores carries 3,000 devices, six servers and a rush of 15,000 requests a second, and is then full. So only more machines can answer these:

1. With syncs of 10 ms on all 18,000 devices, where is the tail of tap to gate now, and what does a rush of 50,000 requests a second do to it? This needs `season.toml`'s fleet, but none of its history.
2. Do the times hold when the servers have the season's 200 GB, and what do 30 servers on real disks write for a sale?

Each of 30 servers had a virtual machine of 4 cores (AMD EPYC) and a real disk, with `--server-cores 0-2`. The devices ran on 24 machines of 8 cores.

## Without history

One run of `87cbd66b` with link-time optimisation, on `season.toml` with no past sales, seed 24675. It cost 82 core-hours. **It kept every promise, and missed eight limits.**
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

## With 200 GB

One run of `season.toml` as it is, with its own seed, 6. The build was `f9263223` and two small changes to the seams, without link-time optimisation. It cost 92 core-hours. **It kept every promise and the rate, and missed seven limits.**
From outside, the median machine was 74% busy in the rush, and the busiest 97%. The hypervisor took 9% of the median server's time, 25% of server 10's and 48% of server 11's.

| | without history | with 200 GB | limit |
| --- | ---: | ---: | ---: |
| edits a second | 56,393 | 60,293 | 60,000 |
| tap to gate, p50; p99, ms | 142; 928 | 206; **19,036** | 250 |
| the worst 5 s of a server's death, ms | 1,675 | **2,004** | 1,000 |
| due fill; false refusals, % | 98.7; 7.7 | 97.1; **11.3** | 95; 1 |
| the rush: winners; losers; bystanders' rise, ms | 660; 246; 387 | **840; 466; 113** | 500; 100; 25 |
| for each sale: servers' writes; links, kB | 64.9; 18.7 | **27.8; 8.8** | 25; 8 |
| for each sale: servers' CPU, µs | 2,465 | 2,871 | |
| set-up; final reads, s | 54; 284 | 476; 170 | |

- **The p99 is one site's.** Site 23 came back from 90 s offline to servers 10, 11 and 12. Its backlog had not drained when trade stopped, 81 s later, and one device's receipts were up to 18 s apart. The other site that came back had sound servers, and drained.
- **No site would have passed.** At the best, 2.5% of sales took over 250 ms. The wait for rights was the longest leg of about half of those, and the till of most others. The devices' machines lost up to 59% of their CPU for seconds at a time.
- Site 3's lead went back to the starved server 11 again and again, in 22 terms.
- False refusals were 4.8% in ordinary trade, and idle ones 2.6%. We have not explained them.
- Loading took 167 to 417 s on a server, and 267 s on the median one. Each then had 22 GB of live data in 8.7 GB of files. The largest used 1.6 GB of memory.
- The root's stock report still took 59 s, twice.

## Again, with a share for backlogs

**The question.** [starved-1](../bugs/starved-1-top-ups-stopped-a-backlog.md) was reproduced and fixed with 350 devices, and only inferred for the run above. Is the stall gone at full size, and what is the p99 then?

One run of `635fd0bc`, like the last, for 86 core-hours. **The stall was gone, every promise was kept, and the same seven limits were missed.** Sites 23 and 35, which came back, were now among the five best. But their servers were not starved this time, so that does not prove the fix.
Some machines had older processors. From outside, the median one was 82% busy in the rush, and the busiest 95%. The hypervisor took 3% of the median server's time and 17% of the worst's. It took 37% of one machine of devices, and the worst proxy was 487 ms late at p99.

| | this run | limit |
| --- | ---: | ---: |
| edits a second | 60,815 | 60,000 |
| tap to gate, p50; p99, ms | 135; **3,156** | 250 |
| the worst 5 s of a server's death, ms | **8,012** | 1,000 |
| due fill; false refusals; idle refusals, % | 96.6; **3.1**; 0.16 | 95; 1 |
| the rush: winners; losers; bystanders' rise, ms | **561; 220; 369** | 500; 100; 25 |
| for each sale: servers' writes; links, kB | 21.0; **8.7** | 25; 8 |
| for each sale: servers' CPU, µs | 2,744 | |

- Each machine has a twenty-fourth of every site's devices, so one starved machine is enough to set every site's p99. We suspect that it did, and the report cannot show it: it should give slow sales by host. The next run needs more room for the devices.
- A refunded unit was passed over for 83 s at p99, against 1 s in the other runs. That is about as long as two sites were cut off. We have not explained it.
- The timings were too large to bring back, so the false refusals are still unexplained.

## Power cuts

**The question.** A sale is now uploaded before its last sync ends, and a wide cluster's batches can be read only with those before them. Does a real loss of unsynced writes, on separate machines and under load, still lose nothing? Six servers and one machine of devices can answer that.

**Nothing was lost.** The same build ran for 220 s, with the audit's `store` and `power` devices, on six machines of one core and one of four. From outside, the median machine was 50% busy.
The power was cut 3 times for one server, 14 times for all three hosts of a site, 9 times for all devices, and once for everything. The devices saved 59,449 groups, with 43,000 sales among them, and the judges found no rule broken.

## With room for the devices

**The question.** Each run above had machines that were over 80% busy, and one that lost a third of its CPU or more. How much of the tail is the store's own, once the machines have room, and what do its slow sales wait for? One machine cannot carry ten regions' traffic with room to spare.

One run of `05bf0ab9` with link-time optimisation, on `season.toml` as it is. Every machine had 8 cores: 30 for the servers, with `--server-cores 0-5`, and 38 for the devices. It cost 191 core-hours. **It kept every promise, and missed four limits.**
From outside, the median machine was 53% busy in ordinary trade, and the busiest 71%. The hypervisor still took 8% of the median machine's time, and 29% of the worst's.

| | this run | limit |
| --- | ---: | ---: |
| edits a second | 61,171 | 60,000 |
| tap to gate, p50; p99; served p99, ms | 97; **347**; **350** | 250 |
| the worst 5 s of a server's death, ms | 719 | 1,000 |
| due fill; false refusals, % | 97.4; **1.7** | 95; 1 |
| the rush: winners; losers; bystanders' rise, ms | 315; **137**; 6 | 500; 100; 25 |
| for each sale: servers' writes; links, kB | **32.9; 8.8** | 25; 8 |
| for each sale: servers' CPU, µs | 2,391 | |

- **35 of the 40 sites met the limit.** The leaders of the other five lost 29 to 32% of their time to the hypervisor. The biggest site's slow seconds were those in which its leader was stolen from.
- The wait for rights was the longest leg of 84% of the slow sales. A claim's answer took 62 to 109 ms at the median, by site, where two syncs and a round trip need 40.
- The losers' miss is from three machines of devices, on which 8 to 28% took over 100 ms. On all but one of the others, at most 0.3% did.
- So the code of the run before, which is the same, was not what took 3 s. Its first host's log shows up to 45% of its devices offline at a time.

## A bad day

**The question.** `sellout.toml` has 40 sites fighting for the same scarce items, six of which return into a rush. Does it keep every promise, what is its p99, and why are units idle while customers are refused? A cut-down copy has too few sites and regions to show that.

[That run](a-bad-day.md) kept every promise, and missed seven limits.

## With servers on the quietest machines

**The question.** False refusals of 1.7% showed only at full size. Has [selling through](../decisions/selling-through.md) ended them, and does every site meet 250 ms if its leader is not stolen from? We choose the servers' machines before the run, by what the hypervisor takes from each under half a minute of the same synthetic load.

One run of `149ab285` with link-time optimisation, like the one with room. We took 76 machines, gave the servers the quietest 30, and dropped the worst 8. It cost 224 core-hours. **It kept every promise, missed five limits, and was slower.**
From outside, the median machine was 54% busy in ordinary trade, and the busiest 74%. The choice did not hold: the hypervisor took 45 to 47% from the machines of servers 11, 12 and 27, and 49% from one of devices.

| | this run | limit |
| --- | ---: | ---: |
| edits a second | 62,650 | 60,000 |
| tap to gate, p50; p99; served p99, ms | 166; **937**; **944** | 250 |
| the worst 5 s of a server's death, ms | 689 | 1,000 |
| due fill; false refusals in trade; in the rush, % | 97.3; 0.74; **26.9** | 95; 1; 1 |
| the rush: winners; losers; bystanders' rise, ms | **1,137**; **173**; 0 | 500; 100; 25 |
| for each sale: servers' writes; links, kB | **26.7; 8.8** | 25; 8 |

- **Selling through worked.** False refusals in trade fell from 1.7%, and customers who were turned away from 770,000 to 328,000. Due fill was the same.
- **23 of the 40 sites met the limit.** The five worst had 6 to 28% slow sales, and four of them are in the region of servers 11 and 12. But the biggest site had 4%, though its leader lost only 7%. So stolen time at a site's own leader is not the whole miss.
- **The rush's false refusals are not traced.** None was idle, so no one seat lay unsold. We suspect that refunded seats took so long to resell that some seat was always on its way. Two changes to rushes came between these runs, and we cannot rule those out.
