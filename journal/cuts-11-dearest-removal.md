# cuts-11: the removal of a whole crowd takes one turn of about 100 ms (open)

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

So a larger crowd than the benchmark's makes the turn longer still. Nothing below was built.

| way | why not |
| --- | --- |
| Let a group replace fewer. | A removed row would come back again, which is a wrong answer and worse. |
| Do the lookups in earlier turns. | Every later step waits behind that group, so a sale would wait as long. |
| Hide the versions at once, and delete them over later steps. | It is the fix. But the digest counts each version by its stub, so it changes what hosts store and compare. |

The attacker must first write 20,000 versions, and its budget then allows one such turn in about half a second.

**Test.** `the_removal_of_a_whole_crowd_is_spread_over_steps` in `crates/store/src/state/large/tests.rs` is expected to fail.
