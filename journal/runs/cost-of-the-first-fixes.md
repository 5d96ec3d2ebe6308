# What the first fixes cost

`dff46a40` (before) against `c733892c` (after), alternately, three runs each with no warm-up, on 32 virtual cores (AMD EPYC, 128 GiB) that ran nothing else, on a shared host.
Both were built without LTO. Each was driven by its own build of the lab, whose source, checker and workload are the same in both. Every run drew its own seed.

```sh
scripts/install-prerequisites libfaketime && scripts/prepare-rocksdb && CARGO_PROFILE_RELEASE_LTO=false cargo build --release --locked --workspace
target/release/seamline-lab run workloads/peak.toml --own-disks --seed $RANDOM --report peak.json
```

| | before, run 1 | before, run 3 | before, run 5 | after, run 2 | after, run 4 | after, run 6 | change in the median |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| seed | 4648 | 17091 | 13162 | 32414 | 470 | 21624 | |
| verdict, exit code | passed, 0 | passed, 0 | passed, 0 | passed, 0 | passed, 0 | passed, 0 | |
| violations | 0 | 0 | 0 | 0 | 0 | 0 | |
| came to rest | yes | yes | yes | yes | yes | yes | |
| edits a second | 16,884 | 16,734 | 16,886 | 16,769 | 16,925 | 16,650 | −1%, within the range |
| a sale at the till, p50, ms | 30.0 | 23.5 | 23.4 | 35.5 | 34.7 | 38.1 | **+51%** |
| the same, p99 | 152 | 85 | 74 | 102 | 89 | 165 | +20%, within the range |
| tap to gate, p50, ms | 83.5 | 67.1 | 66.2 | 90.1 | 88.3 | 95.6 | **+34%** |
| the same, p99 | 223 | 126 | 120 | 155 | 146 | 221 | +23%, within the range |
| server CPU for a sale, µs | 1,384 | 1,426 | 1,386 | 1,455 | 1,392 | 1,551 | +5%, the ranges overlap |
| server disk bytes for a sale | 4,608 | 4,786 | 4,648 | 6,501 | 6,828 | 7,385 | **+47%** |
| link bytes for a sale | 1,628 | 1,759 | 1,777 | 1,696 | 1,686 | 1,771 | −4%, within the range |
| device syncs for an action | 5.73 | 6.15 | 6.14 | 6.97 | 6.94 | 6.92 | **+13%** |
| worst server's time starved | 23.6% | 9.6% | 8.5% | 11.1% | 9.1% | 14.5% | |
| wait for the host's cores, s in all | 285 | 16 | 8 | 6 | 3 | 35 | |

"Within the range" means that the median after lies among the runs before. Bold means that every run after is worse than every run before.

**The median sale takes 12 ms longer at the till and 23 ms longer to reach a gate, and the servers write 47% more for a sale.** These runs do not say which fix costs what.
All six made the workload's 15,000 edits a second and its 250 ms for tap to gate at p99. The load offered is fixed, so edits a second shows that both keep up, not what either could carry.

**The lab called the servers starved in all six** (it allows 5%), so the times are partly the machine's. That was each run's only miss. Each commit's slowest run is also the one that waited longest for the host's cores.
Every run converged and leaked no unit. None exercised `saved_survives`, `counters_add_up`, `pending_ends_once` or `pending_is_not_valid`. The disks are simulated: 10 ms for a device and 0.5 ms for a server.
