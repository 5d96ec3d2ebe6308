# What the fixes cost

`9136af7` against `415a14a`, alternately, three runs each, on a machine of 32 cores that ran nothing else. Both were built without LTO, and driven by the later one's lab.
The workload is `peak.toml` made smaller: 1,000 devices, 2,000 actions a second for 30 s, 40,000 items and 50,000 sales loaded first. No run broke a promise or leaked a unit.
The lab called the servers starved in all six (7% of their time, where it allows 5%), so the times are partly the machine's. The fixes after `415a14a` were not measured.

| median (range) | before | after | |
| --- | ---: | ---: | ---: |
| a sale at the till, p50 | 2.50 ms (2.49 to 2.51) | 4.12 ms (3.86 to 4.17) | +65% |
| the same, p99 | 54.9 ms (54.4 to 55.0) | 59.4 ms (56.5 to 59.7) | +8% |
| tap to gate, p50 | 43.0 ms (42.9 to 43.2) | 45.5 ms (44.8 to 45.6) | +6% |
| the same, p99 | 168 ms (167 to 169) | 170 ms (169 to 171) | +1% |
| server CPU for a sale | 1,476 µs (1,471 to 1,494) | 1,621 µs (1,519 to 1,635) | +10% |
| bytes on the links, for the same sales | 3.50 MB/s (3.48 to 3.51) | 3.72 MB/s (3.71 to 3.77) | +6% |
| causal metadata for a group | 15.7 B | 15.7 B | |
| a server's disk | 60 MB (55 to 60) | 65 MB (64 to 65) | +7% |
| written to disk, by all processes | 44 MB/s (44 to 45) | 73 MB/s (73 to 73) | +65% |

By reading, the till's time and the writes come of [three syncs for a sale](device-7-torn-witness.md). A phone's flash is slower than this disk, and was not measured.
The rest should mostly be [a fingerprint of each group](security-4-forgotten-forgery.md), which is never collected, and spends that name their item.

**The format** has changed on the wire, on both kinds of disk and in backups. There is no upgrade.

**Availability.** Each of these now waits or fails where it used to give a wrong answer or lose something. The bug's own file has more.

| what | when | bug |
| --- | --- | --- |
| `backup` fails, unless told to go on | two members are silent | recovery-12 |
| pruning and changes of members wait for a vouch | a bare majority is left, and one of it has restarted | recovery-9 |
| a seam needs a force where it went on, or took a vouch | two seam logs are damaged; a disk is emptied while a member is dead | limits-4, forcing-4 |
| a salvaged device's outbox waits | a host of its home is down | uncovered-5 |
| a gateway with a new disk does not start | a host of its home is down | limits-3 |
| a withdrawal or a pending sale waits | it needs the units of a site that is down | stock-4, stock-19 |
| a restock is answered 2 s later | routers had the item as sold out | stock-5 |
| a site's takings need a server | always | tickets-5 |
| `fetch_for_update` fails | its rows take several pages, and keep changing | device-10 |
| a catch-up is held to 8 MiB a second | always | security-10 |
