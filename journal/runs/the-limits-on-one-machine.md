# The limits on one machine

Three comparisons, each on an AMD EPYC with 32 virtual cores that ran nothing else. Two builds took turns, except in the last section, three runs each, and both runs of a pair had one seed. Semicolons separate the pairs. Every run is here.

## Method

```sh
scripts/prepare-rocksdb
CARGO_PROFILE_RELEASE_LTO=false cargo build --release -p seamline -p seamline-lab    # in both checkouts
scripts/bench-limits FOLDER --seed N --seamline BUILD/target/release/seamline        # the later checkout's script and lab
```

- The five `workloads/limits-*.toml` ran three at a time, on ten cores each. They still share the machine's memory and caches. In `limits-death.toml` the six servers have three of those cores.
- Every process had its own disk, and past sales were loaded in bulk.
- **Most runs had servers short of CPU for over 5% of the time.** The lab says of such a run that its times are the machine's. They compare two builds on this machine, and no more.
- A *far claim* is a sale that claimed, and was answered after 112 ms or more. No claim across the backbone is quicker, and a near one that is as slow counts too.
- A returning site's *neighbour* is judged by tap to gate at the worst site, which leaves out devices that are cut off or draining.
- The virtual machine had a host with other tenants. *The wait for the host* is summed over all cores and the whole turn.

## What the fixes of 0.5.0 cost: `08710cd7` against `064f7616`

Seeds 4417301 to 4417303. The peak and the overloads were left out, for time.

| | `08710cd7` | `064f7616` |
| --- | ---: | ---: |
| the wait for the host, s | 399; 2; 5 | 2; 61; 92 |
| a region's return: until all is at the gates, s | 42.7; 19.0; 20.9 | 26.4; 21.2; 27.2 |
| its false refusals, % | 8.7; 38; 27 | 7.7; 40; 34 |
| its servers' CPU for a sale, ms | 1.92; 2.53; 2.15 | 1.78; 2.76; 2.45 |
| from the end of its trade to its last read, s | 34; 55; 82 | 29; 50; 67 |
| a server's death: the worst 5 s, p99, s | 3.3; 2.5; 3.0 | 3.5; 4.4; 5.1 |
| its servers short of CPU, % | 40; 27; 22 | 28; 34; 36 |
| a best-seller: far claims | 785; 601; 555 | 697; 699; 561 |
| a site's return: p99, ms | 299; 173; 205 | 174; 183; 277 |
| its devices' CPU for an action, ms | 2.38; 1.92; 1.96 | 1.95; 2.07; 2.17 |
| a slow lease: 503s, % | 22.7; 22.8; 23.2 | 22.7; 22.8; 23.2 |
| violations | 0; 0; 0 | 0; 0; **1** |

The times follow the wait for the host. Only a server's death looks slower: the later build's quietest run is worse than all three of the earlier one.

The violation was of `causal_order`, in the region's return: a device showed a gate's scan without that gate's previous one. The record was not kept. Reading led to [a bug in `watch_audit`](../bugs/watch-1-an-audit-event-runs-ahead.md), which would explain it.

## Merging on several threads, alone: `b7cbe21b` against `3e692b49`

That is the step's first commit, before it was tuned. The wait for the host was 2 to 5 s a turn. `seamline-lab saturate --scratch /dev/shm --step-s 8` offered three servers more than they could take. Each merges every sale's group. The runs on 15 cores and on 4 went side by side, with seeds 5523101 to 5523103.

| sales a second, and µs of the servers' CPU for each | `b7cbe21b` | `3e692b49` |
| --- | ---: | ---: |
| one site, 15 cores, offered 45,000 | 15,294; 12,941; 13,889 at 209; 237; 229 | 16,050; 16,294; 14,762 at 244; 241; 265 |
| four sites, the same | 24,209; 21,741; 23,979 at 185; 211; 189 | 32,914; 36,459; 29,305 at 211; 189; 224 |
| one site, 4 cores, offered 30,000 | 16,580; 11,406; 11,826 at 174; 251; 239 | 14,467; 14,016; 12,764 at 220; 226; 252 |
| four sites, the same | 19,749; 17,591; 17,022 at 172; 192; 200 | 16,865; 18,487; 16,644 at 211; 196; 215 |

With cores to spare, the medians rise by 37% for four sites and 16% for one. With none, the ranges overlap.

Each turn also ran three copies of `limits-return.toml` at once, to catch the violation again. Three such copies load the machine more than the usual mix does.

| until all is at the gates, s, and violations in brackets | `b7cbe21b` | `3e692b49` |
| --- | ---: | ---: |
| seed 4417303 | 44.2 **(4)**; 31.0; 35.4 **(12)** | 34.2; 28.6; 40.6 **(5)** |
| seed 4417303, the second copy | 42.2 **(6)**; 36.8 **(a gap in the evidence)**; 33.0 **(6)** | 31.2 **(6)**; 35.9; 42.1 **(7)** |
| the pair's seed | 46.2; 38.5; 29.5 | 31.7; 29.1; 38.3 |

Only each run's first violations were read. All were of `pending_ends_once`: a sale that was saved as pending in the outage had not settled by the final reads. The records were not kept, so we cannot say whether those sales were late or stuck.

[Pending sales that never ended](../bugs/replaced-claim-is-never-refused.md) have since been fixed. That seed has not been run on the fix.

## The whole table: `08710cd7` against `6c22ad78`

Seeds 12391141 to 12391143. Several small fixes came after `6c22ad78`, two of them to leases and to parking. **No run had a violation or a leaked unit, and all came to rest.** Bold figures of the later build miss their limits.

| | `08710cd7` | `6c22ad78` | limit |
| --- | ---: | ---: | ---: |
| the wait for the host, s | 41; 60; 12 | 3; 3; 3 | |
| a region's return: until all is at the gates, s | 44.8; 37.8; 25.5 | **25.3; 22.5; 27.0** | 15 |
| its false refusals, % | 16; 8.2; 18 | **9.1; 7.2; 16** | 1 |
| a server's death: the worst 5 s, p99, s | 3.7; 5.1; 3.3 | 0.56; 0.54; 0.57 | 1 |
| a best-seller: far claims | 572; 613; 634 | 109; 76; 92 | 200 |
| its false refusals, % | 0; 0; 0 | 0; 0; 0.36 | 1 |
| its tap to gate, p99, ms | 205; 203; 196 | 184; 187; 174 | |
| a site's return: p99, ms | 538; 237; 178 | **334; 202; 235** | 150 |
| a slow lease: 503s, % | 22.5; 22.8; 23.1 | 0; 0; 0 | 0 |
| its losers' p99, ms | 648; 648; 648 | 3.4; 3.0; 2.9 | 100 |
| the peak: tap to gate, p50, ms | 92; 84; 89 | **did not start** | 75 |
| the same, p99 | 243; 155; 232 | **did not start** | 125 |
| overload, one site: sales a second | 14,430; 14,805; 15,882 | **15,541; 24,500; 23,263** | three times |
| overload, four sites | 23,112; 22,293; 25,135 | 34,587; 42,283; 42,635 | three times |

The overloads offered 45,000 sales a second for 8 s to three servers on 19 cores. The later build kept up with that in the last two runs with four sites, so those two are lower bounds. The medians rose 1.6 times for one site, and at least 1.8 times for four. Three times was not shown.

| `08710cd7`, then `6c22ad78` | servers short of CPU, % | servers' CPU for a sale, ms | devices' CPU for an action, ms |
| --- | ---: | ---: | ---: |
| a region's return | 24; 24; 20, then 16; 13; 18 | 1.96; 1.86; 1.98, then 1.79; 1.73; 2.02 | 2.02; 2.09; 1.96, then 1.86; 1.92; 1.94 |
| a server's death | 32; 36; 24, then 23; 24; 21 | 2.22; 2.25; 1.99, then 2.04; 2.16; 2.04 | 3.07; 3.06; 2.91, then 2.69; 2.79; 2.75 |
| a best-seller | 9; 9; 8, then 8; 7; 8 | 4.07; 4.05; 3.31, then 3.62; 3.05; 3.26 | 2.36; 2.31; 1.98, then 2.14; 1.87; 1.95 |
| a site's return | 10; 10; 8, then 9; 8; 8 | 2.42; 2.00; 1.72, then 2.14; 1.83; 1.80 | 2.16; 2.15; 1.94, then 1.92; 1.95; 1.91 |
| a slow lease | 3; 4; 3, then 3; 2; 2 | 7.02; 7.01; 5.68, then 6.23; 5.51; 5.28 | 0.20; 0.20; 0.17, then 0.18; 0.15; 0.15 |
| the peak, `08710cd7` alone | 17; 12; 15 | 1.87; 1.54; 1.72 | 3.71; 3.73; 3.74 |
| overload, one site | | 0.23; 0.23; 0.20, then 0.27; 0.18; 0.20 | |
| overload, four sites | | 0.20; 0.22; 0.21, then 0.22; 0.20; 0.19 | |

The host took more from the earlier build's turns, which also had the peak in them. The third pair is the fairest. **By that pair, neither return is any quicker, and the CPU for a sale or an action has hardly changed.** The death, the best-seller and the lease gained far more than the noise.

**The peak did not start on the later build**, in any of three tries: the lab ran out of its 20,000 open files. It reckons with four for each device. We infer that [spare connections](../decisions/spare-connections.md), which pass through its proxy, make that eight.

## The peak, with the lab in two processes: `f9e99c58`

So the peak ran afterwards as [two of the lab's hosts](../../testing/lab/README.md#on-many-hosts) on one machine, with `--hosts 127.0.0.1,127.0.0.2` and the same three seeds. **These runs did not take turns with those of `08710cd7`**, which are the ones above, on another machine of the same kind and with one lab process. None had a violation or a leaked unit.

| | `08710cd7` | `f9e99c58` | limit |
| --- | ---: | ---: | ---: |
| the wait for the host, s | 41; 60; 12 in the whole turn | 6; 5; 2 | |
| servers short of CPU, % | 17; 12; 15 | **17; 13; 14** | 5 |
| tap to gate, p50, ms | 92; 84; 89 | **89; 82; 83** | 75 |
| tap to gate, p99, ms | 243; 155; 232 | **198; 149; 165** | 125 |
| edits a second | 15,501; 16,921; 16,216 | 15,573; 16,918; 16,190 | 15,000 |
| false refusals, % | 2.9; 0; 0.86 | **2.9**; 0; 0.60 | 1 |
| a stocked sale at the till, p50, ms | 29; 26; 28 | **29; 26; 26** | 24 |
| for each sale: servers' CPU, ms | 1.87; 1.54; 1.72 | 2.04; 1.64; 1.81 | |
| for each sale: servers' writes, kB | 8.6; 7.2; 8.3 | 10.5; 7.9; 9.6 | |
| devices' CPU for an action, ms | 3.71; 3.73; 3.74 | 3.66; 3.63; 3.59 | |
| a gate's CPU for each row, µs | 56; 53; 54 | **55; 51; 52** | 22 |
| a gate's writes for each row, bytes | 304; 306; 300 | **303; 304; 303** | 200 |
| the largest server, MB | 785; 756; 793 | 941; 872; 932 | 2,048 |

Both limits on tap to gate are missed, on a machine whose devices alone take 18 cores. In each pair the servers use 5 to 9% more CPU, write 10 to 22% more, and have 15 to 20% more memory.
