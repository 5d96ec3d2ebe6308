# What the third fixes cost

`dff46a40` (before) against `2aaf3e32` (after), in turn, three runs each with no warm-up, on 32 virtual cores (AMD EPYC, 128 GiB) that ran nothing else, on a shared host.
"Before" is the same commit as in `cost-of-the-first-fixes.md` and `cost-of-the-second-fixes.md`, so these figures include the cost of those fixes too.
Both were built without LTO, and each ran its own build of the lab. The lab's source and the workload are the same in both. The checker differs in one rule: after, it allows a flag on an entry made with an upgraded ticket's old code. Every run drew its own seed.

```sh
scripts/install-prerequisites libfaketime && scripts/prepare-rocksdb && CARGO_PROFILE_RELEASE_LTO=false cargo build --release --locked --workspace
target/release/seamline-lab run workloads/peak.toml --own-disks --seed $RANDOM --report peak.json
```

| | before, run 1 | before, run 3 | before, run 5 | after, run 2 | after, run 4 | after, run 6 | change in the median |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| seed | 26511 | 14316 | 16823 | 24994 | 13224 | 26718 | |
| verdict, exit code | passed, 0 | passed, 0 | passed, 0 | passed, 0 | passed, 0 | passed, 0 | |
| violations | 0 | 0 | 0 | 0 | 0 | 0 | |
| came to rest | yes | yes | yes | yes | yes | yes | |
| edits a second | 17,082 | 16,769 | 16,886 | 15,804 | 16,831 | 16,838 | −0.3%, within the range |
| a sale at the till (tap to answer), p50, ms | 27.7 | 30.4 | 32.6 | 75.1 | 55.7 | 54.3 | **+83%** |
| the same, p99 | 117 | 238 | 130 | 425 | 200 | 167 | +53%, within the range |
| tap to gate, p50, ms | 79.0 | 83.6 | 85.7 | 146.5 | 119.2 | 116.1 | **+43%** |
| the same, p99 | 179 | 294 | 195 | 468 | 307 | 233 | +57%, the ranges overlap |
| server CPU for a sale, µs | 1,402 | 1,479 | 1,495 | 1,769 | 1,531 | 1,552 | **+5%** |
| server disk bytes for a sale | 4,357 | 5,094 | 4,435 | 9,044 | 7,201 | 6,831 | **+62%** |
| link bytes for a sale | 1,561 | 1,819 | 1,634 | 2,042 | 1,664 | 1,624 | +2%, within the range |
| device syncs for an action | 5.82 | 5.73 | 5.63 | 5.84 | 6.62 | 6.72 | **+16%** |
| false refusals | 0% | 2.13% | 0% | 13.8% | 0.24% | 0% | |
| actions issued on time | 100% | 100% | 100% | 100% | 100% | 100% | |
| worst server's time starved | 19.1% | 22.8% | 21.4% | 33.3% | 25.2% | 22.3% | |
| wait for the host's cores, s in all | 156 | 193 | 120 | 203 | 129 | 41 | |

Bold means that every run after is worse than every run before. "Within the range" means that the median after lies among the runs before. The rise in CPU, 73 µs, is smaller than the spread of the runs before, 93 µs.

**The median sale takes 25 ms longer at the till and 36 ms longer to reach a gate. The servers write 62% more for a sale, and devices sync 16% more for an action.**
After the second fixes those were 20 ms, 33 ms, 52% and 19%. That was measured on another occasion, with less waiting for the host: the same "before" took 23.9 ms at the till then and 30.4 now. In proportion the times are about as they were (+82% and +47% then), so these runs show no clear further cost of the third fixes. They do not rule out a small one, or say which fix costs what.

All six made the workload's 15,000 edits a second. **Two runs after and one before missed other bounds:**

- Run 2 (after): **false refusals were 13.8%**, where 1% is allowed. At p99, tap to gate was 468 ms, scan to gate 466 ms and `served_p99_ms` 477, where 250 is allowed for each. This run was the most starved. The cause was not looked into.
- Run 4 (after): the same three were 307, 303 and 311 ms.
- Run 3 (before): false refusals were 2.13%, and tap to gate at p99 and `served_p99_ms` were both 294 ms.

**So the median run after misses the 250 ms for tap to gate**, at 307 ms against 195 before. Run 6 made it by 17 ms.

**The lab called the servers starved in all six** (it allows 5%), so by its own rule the figures do not count, and the times are partly the machine's. That was the only miss of runs 1, 5 and 6. Waiting for the host does not explain the slowdown, though: run 6 waited least of all, and its median sale took 54.3 ms, against at most 32.6 before.
Every run converged and leaked no unit. None exercised `saved_survives`, `counters_add_up`, `pending_ends_once` or `pending_is_not_valid`. The disks are simulated: 10 ms for a device and 0.5 ms for a server.
