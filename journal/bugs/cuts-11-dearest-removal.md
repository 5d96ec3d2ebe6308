# cuts-11: the removal of a whole crowd took one turn of about 100 ms

**How it showed.** In the `hostile` benchmark, fully optimised but for link time, "the most dots, out of the most crowded row" had a longest turn of 95, 85 and 125 ms of processor time in three runs.
An honest sale waited 379, 244 and 168 ms. The machine was busy: with no attack one waited 34 ms. No other case had a turn of over 36 ms.

**Cause.** [cuts-4](cuts-4-hidden-versions.md) lets one group replace 20,480 versions. Each costs a lookup of its writer's mark, a lookup of its stub and two deletions, and a group is merged whole, in one turn.

**What was tried.** A profile shows one such group taking about 80 ms at each host, with no hot spot: two fifths are in RocksDB, and no function has a tenth. So no small change gains the margin.

One was built all the same, in the commit "cuts-11: Find the versions that a large removal names by one scan", and reverted. It only helps if the named versions lie close together, and the attacker chooses them.
These are the processor times of one step that removes 20,480 versions, in the store alone, on a busy machine, three runs each:

| out of a crowd of | by lookups | by a scan |
| --- | --- | --- |
| 40,960 | 113, 71, 119 ms | 70, 72, 43 ms |
| 163,840 | 162, 137, 139 ms | 138, 129, 137 ms |

So a larger crowd than the benchmark's makes the turn longer still. These were left:

| way | why not |
| --- | --- |
| Let a group replace fewer. | A removed row would come back again, which is a wrong answer and worse. |
| Do the lookups in earlier turns. | Every later step waits behind that group, so a sale would wait as long. |
| Hide the versions at once, and delete them over later steps. | It is the fix, though it changes what hosts store and compare. |

**Fix.** A step looks up 4,096 named versions. An edit that would take it past that only writes down its dots, in lists beside the row (`store/src/state/doomed.rs`). Every reader skips those versions at once.
Each later step deletes 2,048, and a server takes empty steps until none is left. Deleting a version by its dot commutes with every other edit, so each host may do it in its own time, and all end with the same bytes.
The lists are copied and backed up with the rows. While a host has any, its digest compares with no other's.

In one run of the `hostile` benchmark, without link-time optimisation and on a busy machine, that case's longest turn took 26 ms, and the longest sale 73. No case's turn took over 73 ms.
One sale of another case, a frame of claims for seats, waited 113 ms. With no attack the longest was 17. Run again by itself, beside a build, that case's longest turn took 32 ms, and its longest sale 79.
The first form of this fix did not store the digest at each deletion: see [writeoff-1](writeoff-1-stale-digest.md).

**Cost.** The format changes: a spilled row's tally has two more numbers, and a digest one more sum. The row is sent to its watchers again at each of up to ten steps, and a read of it meanwhile loads its lists.
If a removal names versions that are gone already, a row that still has over 19,456 may count too few as hidden until those steps are over. A row takes the lists of four such groups, and a fifth that comes before they are deleted is merged in one turn as before. One device's budget does not allow that.

**Tests.** In `crates/store/src/state/large/tests.rs`: `the_removal_of_a_whole_crowd_is_spread_over_steps`, and `doomed_versions_are_never_shown_and_leave_no_trace`, which compares a host that puts nearly every removal off with one that puts off none.
`a_crowded_row_shows_its_greatest_versions_and_then_the_next` now lets the deletions end before it looks at the digest. On processes, `what_a_whole_fleet_wrote_under_one_key_is_shown_and_removed_at_once` also waits for every host to have deleted them.
