# One audit, and few ways to start a cluster

## The problem

The outside audit had grown into five programs, with four ways to start a cluster, three ways to run a device, two sets of server faults and four copies of the forgery runner.
`scripts/test` ran none of them. When the ticket rows changed, a judge crashed, and nothing said so.

## The options

| | for | against |
| --- | --- | --- |
| Keep the tickets audit, and delete the rest | a third of the code | Only `store` judges the CRDTs' merges, only `crowd` interrupts catch-ups, and only `power` drops unsynced writes. |
| One workload and one judge | one record | Each judge is exact because its workload says what every view must be: numbered heads, one writer to a row, checksums. A mixed workload would blunt them all. |
| **One rig, with a workload and a judge for each scenario** | No rule changes. | Four judges remain. |

## The choice

The third: one command, one cluster with one set of faults, one proxy, one verdict and one forgery runner. No judge's rule was touched. Three things became stricter:
`power` and `soak` now fail on a server's alarm, a forgery must break its rule more often than the true record does, and a driver's crash fails the run.
`store` now draws its five faults of servers in rounds, and an emptied or rolled-back server starts again at once.

There are still two kinds of record, and two loops that draw a device's faults. `store` and `power` keep a file for each run of a device, flushed at every line, because their driver loses power too.
`tickets` and `crowd` need one clock for all.

Each cluster takes a random loopback address, so the scenarios run side by side in `scripts/test`. The forgeries are not run there: a short record can lack what one needs, and the test would fail by chance.

## Clusters in other tests

The SDKs' tests and the browser tests already used the product's own `seamline up`, and the `hostile` benchmark the process tests' harness. One test of the lab had a starter of its own, and now uses `seamline up`.
The harness stays in `crates/cli`, since only that crate uses it and Cargo tells only that crate where the binary is. The lab and the audit each keep their own: one spans machines, and the other must share no code with what it judges.

## What it was tried on

At `3850003`, on a machine that was overloaded with builds. `scripts/audit short` passed on two cores in 199 s, with 83 s of CPU. `tickets` passed 75 s of faults with both SDKs and full disks, and `power` 8 real cuts.
All 63 forgeries were caught: those of `tickets` in that run's record, and the others in the records of a short run a few commits earlier.

## What it found at once

Three short runs side by side starved the devices' disks, and two failed `cut_is_no_restore`. A device announced its first holder id before its first witness was durable, so a kill in that gap gave it another id, with `restored` false.
No right was at stake, since a device does not connect before that sync. The rule stayed as it was: an open that takes a new holder id now writes its witness before it returns. The first fix missed a restored copy, which has a witness, but the wrong one. That kept its id through a kill, and not through a power cut.
