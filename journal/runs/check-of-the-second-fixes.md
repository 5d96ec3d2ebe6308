# The check of the fixes of restores, gates, tills and stock

It ran on `cdbd342b`, on one machine of 32 cores, beside `scripts/test`. Later commits change only tests and documents.

## Clients' records

The checker was taught the recovery's flag, and has no allowance for known bugs. Three of its rules were loosened: an exit on an upgraded code may be `left`, `sync` may wait during a recovery, and a sale with a part that was given up may end `broken`. Those changes have had no second reader.

| seeds | restore | result |
| --- | --- | --- |
| 920901 to 920910 | none | All ten passed. |
| 920911 to 920914, 920916 to 920918 | clean | They failed only promise 27: a seam logged units as out twice, which is roll-3. |
| 920919 | clean | The same, and promise 70: a gate said `left` where the checker requires `void`. Three upgrades of that ticket had crossed, and a refund followed. It was not traced. |
| 920915 | clean | It ran out of time before its final reads, so it cannot show that nothing was lost. `release-frozen` took over a minute, and tills answered up to 11 s late. |
| 920920 | clean | Its tills never synced after the restore, so it cannot show that either. It was not traced. In an earlier run like it, the driver gave no new tokens, and so never gave the flag. |

On earlier builds, one of 36 runs with a clean or a lossy restore passed, and 18 failed only by roll-3. Still untraced from those: `none_now` at rest after the flag (lossy 920214 and 920215), and a till that ended a line again after it was put back (lossy 920215).

## The rest

| check | result |
| --- | --- |
| 5,000 simulated seeds from 920900000 | Two failed, 920903579 and 920903913. Pending sales had not settled after three minutes in which every machine was starved. They were not traced. |
| the 137 scripts of the worst bugs, restores, wrong answers, imports and access | All are gone. One, disks-12, now gives the recovery's flag. |
| the 156 scripts of earlier bugs | 154 are gone, five of them with a ported step. tickets-3 and `member` could not tell. |
| 74 variants of a catalog, before the last changes to `import` | None was misread in silence. |

## Checks that are weaker than they were, or should be

- After the recovery's flag, the simulator's oracle excuses every loss from before the restore, and not only those that were named.
- The second case of restore-1 allows a day in `missed` of which nothing was missed.
- `a_hold_is_not_refused_for_what_a_site_once_wanted` asserts its stale demand earlier than it did.
- The lab's checker allows a flag on an entry whose own line has ended.
- The new tests of the example app and of the console's search box were not seen to fail without their fixes.
- The second fixes of gates, the fixes of drawer-1 to drawer-3, and those of locks-1, 2, 3 and 8 have had no test pass of their own.
