# What the upgrades, the seals and the safe defaults cost

`seamline-lab run workloads/peak.toml --own-disks --seed N --seamline PATH`, under the lab of `67ec06dc`, on an otherwise idle AMD EPYC with 32 virtual cores. Neither build had link-time optimisation, and they took turns.
All six runs came to rest with no violation and no leaked unit. The third run of 0.1.0 waited 155 s in all for its host's cores, and the others 3 to 10 s.

| `49797d0`; `67ec06dc` | seed 6779910 | 6779911 | 6779912 |
| --- | ---: | ---: | ---: |
| edits a second | 16,723; 16,719 | 16,728; 16,725 | 16,667; 16,676 |
| tap to gate, p50, ms | 105; 105 | 104; 104 | 115; 104 |
| tap to gate, p99, ms | 209; 204 | 246; 239 | 262; 214 |
| false refusals, % | 0.01; 0 | 0.01; 0 | 0.01; 0.06 |
| devices' syncs for each action | 10.8; 10.8 | 10.7; 10.8 | 10.5; 10.8 |
| gates' CPU for each row, µs | 47.8; 47.1 | 47.4; 46.5 | 47.1; 47.4 |
| tills' cores | 7.7; 8.1 | 7.7; 7.9 | 8.0; 8.0 |
| servers' CPU for each sale, µs | 1,377; 1,385 | 1,322; 1,342 | 1,391; 1,386 |
| servers' writes for each sale, kB | 16.0; 16.4 | 15.9; 16.0 | 16.2; 16.7 |
| between servers for each sale, kB | 2.59; 2.81 | 2.54; 2.72 | 2.68; 2.89 |
| the largest server, MB | 880; 978 | 993; 1,006 | 944; 962 |
| the median device, MB | 3.53; 3.69 | 3.52; 3.68 | 3.53; 3.70 |
| worst server starved, % | 7.5; 7.8 | 7.2; 6.7 | 16.9; 7.8 |

**No time has changed.** The new p99s lie within or just under the old ones' range. The costs are 7 to 8% more bytes between servers, 1 to 3% more writes and about 5% more memory on a device.
They were not measured change by change. The continuous audit's reads are the likely cause of the first, which is a guess.

The product's Rust grew by about 6,400 lines, unit tests in the same files included. The aim was fewer mechanisms, and this missed it: devices of format 33 connect for ever, so the seals replaced few of the seam's defences.
