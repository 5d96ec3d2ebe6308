# A region's return: the tills deliver, and couriers tidy up

## The problem

In `limits-return.toml` a region is down for a minute, and its sales must be at the gates 15 s after its return. That took 33 to 46 s on a busy machine, and 19 to 27 s on ten quiet cores. Three things fed themselves.

| seen | cause |
| --- | --- |
| For the 6 s in which the hosts caught up, receipts fell from 1,200 a second to under 100. | [Every till kept calling those hosts](../bugs/no-receipts-while-hosts-catch-up.md), and its handshakes slowed them. |
| An earlier study counted 25,000 to 34,000 groups that couriers uploaded although they were merged. | Couriers began at the same moment as the tills, with the same groups. |
| No pending sale of the tour was declined until the last parked row was removed. | One notice stood both for "not merged" and for "rows are left". |

## The floor

What each of a site's servers does for one parked sale, counted from the code:

| | the least | before | now |
| --- | ---: | ---: | ---: |
| merges of the parked row, with its device's row in the list | 1, since a lane is merged in order | 1 | 1 |
| checks of the sale, over all three hosts | 1 | up to 2 | 1 |
| copies of the sale in the lanes | 1 | up to 2 | 1 |
| merges of the sale | 1 | 1 | 1 |
| times that the courier's host reads the row | 0 | 1 or 2, during the backlog | 1, after it |
| removals of the row | 0, with a removal of a whole range | 1, during the backlog | 1, after it |

So the sale's bytes cross the lanes twice, and not up to three times. In a scene with 3,000 parked sales the hosts take in exactly 3,000 groups.

## Options

| option | result |
| --- | --- |
| Couriers wait until no device has a backlog at their host, or for 60 s | The study's patch. It sees one host of three, and one slow till delays a lost till's sales by a minute. |
| Couriers wait while parked groups arrive briskly, whoever takes them | Chosen. [A lookout](../../crates/sync/src/sessions/parking/lookout.rs) follows each device's first unmerged row, at one lookup a tick. Only 32 couriers set out at a time. A lost till's sales begin 2 s later than they did. |
| Remove the notice once all is merged, and nothing else | No erasure blanks a parked row. `erase` could have succeeded, and a backup then have copied the details. |
| Put a note that the home is *unswept* in its place | Chosen, from format 37. Only the standing census passes it, so `sold_out` and declines wait for the merge alone. |
| One edit that removes a device's rows | Not tried. It needs a new kind of edit, and removals no longer come before any sale. |
| Slow the claims of pending sales that were put off | Not done. A whole run has some 55,000 claims, against 17,000 pending sales and 114,000 confirmed ones. |
| A higher floor for the credit at a return | Lost. See "Give a returning region's backlog as much room as live work", and its revert. |

## What each step gained

Each row is one run of that workload with an outage of 35 s, on eleven cores of a machine with a load of 150 to 400. The servers were starved for 25 to 35% of the time, so only the first three columns say anything.

| | a host serves after, s | receipts meanwhile, a second | devices' moves | until all is at the gates, s |
| --- | ---: | ---: | ---: | ---: |
| before | 5.9 | 260 | 1,446 | 22.4 |
| couriers stand by | 7.1 | 310 | 1,848 | 23.5 |
| and tills stay parked | 3.0 | 1,170 | 706 | 25.9 |
| the same, later and busier | | | | 34.8 |
| and the higher floor | | | | 36.8 |

With the whole outage of 60 s, and first call on all 32 cores, one run of the third build took **13.6 s**. Its hosts served after 2.1 s. There is no such run of the build before.

## Wrong guesses

- That merging the parked rows was what took the hosts 6 s. Half of it was the tills' handshakes.
- That the credit's floor set the pace, since the backlog drained at just its rate and the pressure was at its highest. But each store's thread had a fifth to a quarter of a core, beside 900 tills.

## What stands in the way

Cores. On eleven, the tills' own work leaves the servers too little. On 32, one host's store thread computed for 62% of the drain, and its feed thread for 27%. Most tills come back to one host, and each host has a credit of its own. In one starved run that host had 28,000 groups waiting for 14 s, while its neighbours had next to none.
