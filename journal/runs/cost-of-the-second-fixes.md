# What the fixes of restores, gates, tills and stock cost

`dff46a40` (before) against `cdbd342b` (after), in turn, three runs each with no warm-up, on 32 virtual cores (AMD EPYC, 128 GiB) that ran nothing else, on a shared host.
"Before" is the same commit as in `cost-of-the-first-fixes.md`, so these figures include the cost of the first fixes too.
Both were built without LTO, and each ran its own build of the lab. The lab's source and the workload are the same in both. The checker differs in one rule: after, it allows a flag on an entry made with an upgraded ticket's old code. Every run drew its own seed.

```sh
scripts/install-prerequisites libfaketime && scripts/prepare-rocksdb && CARGO_PROFILE_RELEASE_LTO=false cargo build --release --locked --workspace
target/release/seamline-lab run workloads/peak.toml --own-disks --seed $RANDOM --report peak.json
```

| | before, run 1 | before, run 3 | before, run 5 | after, run 2 | after, run 4 | after, run 6 | change in the median |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| seed | 19493 | 31667 | 20626 | 17211 | 31158 | 5509 | |
| verdict, exit code | passed, 0 | passed, 0 | passed, 0 | passed, 0 | passed, 0 | passed, 0 | |
| violations | 0 | 0 | 0 | 0 | 0 | 0 | |
| came to rest | yes | yes | yes | yes | yes | yes | |
| edits a second | 16,930 | 16,977 | 15,634 | 15,914 | 16,845 | 16,723 | −1%, within the range |
| a sale at the till, p50, ms | 23.9 | 23.2 | 36.1 | 43.2 | 43.6 | 50.5 | **+82%** |
| the same, p99 | 81 | 72 | 13,570 | 231 | 229 | 178 | +182%, within the range |
| tap to gate, p50, ms | 69.3 | 65.8 | 108.3 | 99.4 | 101.8 | 112.5 | +47%, within the range |
| the same, p99 | 132 | 118 | 27,910 | 246 | 399 | 239 | +87%, within the range |
| server CPU for a sale, µs | 1,422 | 1,357 | 1,482 | 1,746 | 1,467 | 1,524 | +7%, the ranges overlap |
| server disk bytes for a sale | 4,665 | 4,426 | 5,100 | 9,328 | 6,219 | 7,087 | **+52%** |
| link bytes for a sale | 1,617 | 1,664 | 1,615 | 2,101 | 1,653 | 1,717 | +6%, the ranges overlap |
| device syncs for an action | 6.07 | 6.12 | 4.74 | 7.61 | 7.25 | 6.96 | **+19%** |
| actions issued on time | 100% | 100% | 87.9% | 100% | 99.9% | 100% | |
| worst server's time starved | 11.0% | 7.8% | 30.1% | 16.0% | 17.9% | 22.8% | |
| wait for the host's cores, s in all | 26 | 5 | 120 | 6 | 57 | 121 | |

Bold means that every run after is worse than every run before. "Within the range" means that the median after lies among the runs before.
**Here each "within the range" rests on run 5 alone**, which stalled for many seconds and issued too few actions on time for the lab to count its figures (it asks for 99%). The cause was not looked into. The run is kept in the medians. In those four rows, every run after is worse than both of the other runs before.

**The median sale takes 20 ms longer at the till and 33 ms longer to reach a gate. The servers write 52% more for a sale, and devices sync 19% more for an action.**
The first fixes alone added 12 ms, 23 ms, 47% and 13%. That was measured on another occasion, so the difference only suggests what the later fixes added. These runs do not say which fix costs what.

All six made the workload's 15,000 edits a second. **Two runs after and one before missed other bounds:**

- Run 2 (after): false refusals were 2.34%, where 1% is allowed. This run hardly waited for the host's cores.
- Run 4 (after): at p99, tap to gate was 399 ms, scan to gate 550 ms and `served_p99_ms` 400, where 250 is allowed for each.
- Run 5 (before): the same three were 27,910, 1,039 and 28,519 ms, and false refusals were 14.4%.

Runs 2 and 6 made the 250 ms for tap to gate by only 4 and 11 ms.

**The lab called the servers starved in all six** (it allows 5%), so the times are partly the machine's. That was the only miss of runs 1, 3 and 6. Waiting for the host does not explain the slowdown, though: runs 3 and 2 waited about equally little, and their median sales took 23.2 and 43.2 ms.
Every run converged and leaked no unit. None exercised `saved_survives` or `counters_add_up`, and only run 5 exercised `pending_ends_once` and `pending_is_not_valid`. The disks are simulated: 10 ms for a device and 0.5 ms for a server.
