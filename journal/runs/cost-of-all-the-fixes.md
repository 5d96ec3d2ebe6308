# What all the fixes cost

`dff46a40` (before) against `8eb30a40` (after), alternately, three runs each with no warm-up, on 32 otherwise idle virtual cores (AMD EPYC, 128 GiB) of a shared host.
"Before" is the same commit as in `cost-of-the-third-fixes.md`, so the figures cover the earlier fixes too. Each commit ran its own build of the lab, from the same source and on the same workload. The checker differs in one rule: after, it allows a flag on an entry made with an upgraded ticket's old code.

```sh
scripts/install-prerequisites libfaketime && scripts/prepare-rocksdb && CARGO_PROFILE_RELEASE_LTO=false cargo build --release --locked --workspace
target/release/seamline-lab run workloads/peak.toml --own-disks --seed $RANDOM --report peak.json
```

| | before, run 1 | before, run 3 | before, run 5 | after, run 2 | after, run 4 | after, run 6 | change in the median |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| seed | 21253 | 21708 | 9849 | 31058 | 13573 | 8063 | |
| verdict, exit code | passed, 0 | passed, 0 | passed, 0 | passed, 0 | passed, 0 | passed, 0 | |
| violations | 0 | 0 | 0 | 0 | 0 | 0 | |
| came to rest | yes | yes | yes | yes | yes | yes | |
| edits a second | 16,461 | 16,749 | 16,631 | 16,896 | 16,947 | 16,578 | +1.6%, the ranges overlap |
| a sale at the till (tap to answer), p50, ms | 23.7 | 23.5 | 23.9 | 39.1 | 39.7 | 45.4 | **+67%** |
| the same, p99 | 122 | 114 | 114 | 114 | 118 | 172 | +3%, within the range |
| tap to gate, p50, ms | 67.1 | 66.5 | 69.7 | 94.6 | 95.3 | 104.6 | **+42%** |
| the same, p99 | 190 | 188 | 141 | 165 | 168 | 244 | −11%, within the range |
| scan to gate, p99, ms | 91 | 88 | 94 | 135 | 138 | 161 | **+52%** |
| server CPU for a sale, µs | 1,568 | 1,463 | 1,448 | 1,437 | 1,476 | 1,583 | +1%, within the range |
| server disk bytes for a sale | 5,295 | 5,104 | 4,884 | 6,392 | 6,945 | 8,328 | **+36%** |
| link bytes for a sale | 1,860 | 1,833 | 1,783 | 1,613 | 1,648 | 1,809 | −10%, the ranges overlap |
| device syncs for an action | 6.24 | 6.20 | 6.11 | 7.54 | 7.55 | 7.37 | **+22%** |
| false refusals | 0.04% | 0.005% | 0% | 0% | 0% | 0.06% | |
| actions issued on time | 100% | 100% | 100% | 100% | 100% | 100% | |
| worst server's time starved | 9.8% | 9.2% | 12.3% | 13.3% | 13.5% | 18.7% | **+3.7 points** |
| the machine's CPU, s, with set-up and checking | 3,466 | 3,306 | 3,319 | 3,654 | 3,662 | 3,675 | **+10%** |
| wait for the host's cores, s in all | 3 | 8 | 61 | 7 | 9 | 37 | |

Bold means that every run after is worse than every run before. "Within the range" means that the median after lies among the runs before.

**The median sale takes 16 ms longer at the till and 28 ms longer to reach a gate. At p99 a scan takes 47 ms longer to reach a gate. Servers write 36% more for a sale, and devices sync 22% more for an action.**
After the third fixes, the till, the gate, the writes and the syncs were up 83%, 43%, 62% and 16%. The host was busier then (41 to 203 s of waiting a run), and the same "before" took 30.4 ms at the till against 23.7 now. So the two sets show neither a gain nor a clear further cost from the latest fixes. The smaller rise in writes is mostly a higher "before": the median after was 7,201 bytes then and is 6,945 now.

**The lab called the servers starved in all six runs** (it allows 5%), so by its own rule the figures do not count, and the times are partly the machine's. No run missed any other bound. Run 6 (after) was the slowest and most starved: at p99, tap to gate was 244 ms and `served_p99_ms` 245, where 250 is allowed. The cause was not looked into.

Every run converged and leaked no unit. None exercised `saved_survives`, `counters_add_up`, `pending_ends_once` or `pending_is_not_valid`. The disks are simulated: 10 ms for a device and 0.5 ms for a server.

The build has none of the `coda` fixes.

## Availability that the latest fixes give up

Each bug's file has the reasons. The earlier fixes' are in their own files.

| what waits or is refused | when | bug |
| --- | --- | --- |
| every grant | A till has seen a cut that no server in reach has. It ends once every member has that cut. | minutes-4, retake-4 |
| a recovery, until its flag | A partial backup shows a till as revoked, or an earlier release's command ran after the backup. | handover-1, handover-3 |
| the recovery's flag | The site of an `accept` that it must repeat has no host. | retake-3 |
| `sold_out`, which becomes `none_now` | Most members are silent, or a leaderless seam has a refund of that item. | encore-3, tape-5 |
| one free unit | A late sale shares its number with another. | debts-2 |
| a restored till's sale, as `in_doubt` | The till has not caught up by `wait_ms`. | deadline-1 |
| `archive` | A recovery gave up a device or token that the backup lacks. | handover-5 |
| a `cluster` command that names a device | Two tokens have that name. | handover-6 |
