# The last check of 0.4.0

**The question.** Do the promises hold after the round's last fixes? **They did not quite:** one run led to a bug that could lose a received sale. It is fixed.

The runs were judged by a model that had written none of the product. It then wrote that fix, and another model read it. All ran on the product of fa3bc4f9, with a load of 45 to 215 on 32 cores. No seed was run again to make it pass.

| check | runs | passed | the product | the check | not traced |
| --- | ---: | ---: | ---: | ---: | ---: |
| `chaos` with `outage`, `loss` and `loss_with_flag`, from 81000 | 40 | 38 | 2 | 0 | 0 |
| the older check from outside, from 82000: ten plain, five with a clean restore, five with a lossy one | 20 | 19 | 0 | 1 | 0 |
| the simulator, over all themes | 11,700 | 11,695 | 1 | 3 | 1 |
| the simulator, `Thin` alone | 2,000 | 1,999 | 0 | 0 | 1 |
| the audit's other scenarios, with seed 83000 | 11 | 10 | 0 | 1 | 0 |
| the scripts of bugs that were reported in the last release, for wrong answers, regions and operating | 18 | 18 | 0 | 0 | 0 |

The lossy restores pass only with what `--accept-losing-edits` gives up. The plan was 20,000 seeds from 44000000000, but a seed's billions choose its theme, so those were all of `Thin`. The others are in hundreds from each theme's 900,000,000th and 910,000,000th.

| scenario | checks | scenario | checks |
| --- | ---: | --- | ---: |
| `store` | 575,151 | `crowd` | 390,802 |
| `tickets` | 1,165,340 | `power` | 857,126 |
| `box_office` | 11,179 | `dark` | 59,150 |
| `put_away` | 32,329 | `upgrade` | 1,020,780 |
| `restore` | 25,821 | `soak`, for five minutes with 33 restarts | 9 |

`tickets` and `crowd` had the real Python and Kotlin SDKs, but as built at 3ff807e3, which lacks the last two changes to the device.

## A parked sale that no courier saw

In 81014, one till's 51 pending sales had not ended three minutes after the last fault. They were exactly those from before it started over. Such a sale ends only once the till has consulted each host, and a host refuses that while the till has parked groups. Yet no notice of parking was left.

In a roll call one host both parks groups and merges them, as one writer. A removal replaces all that its own writer wrote before, whether it names that or not. So when the courier took a device off the list, it also removed the entry for a group that had just been parked and was not yet in the cut. That group's row stayed, and no courier looked for it. **If its till was destroyed, the sale was lost, although it had a receipt.** That breaks promises 2 and 113, with no flag.

| try | result |
| --- | --- |
| real processes: a revocation, restarts and a flood during the roll call, in 8 variants | nothing |
| real processes: 24 tills that sell and die at staggered moments, or trade throughout, in 13 runs | nothing, in the 12 that gave a result |
| the simulator: one till, every 2 ms of the pause, through each host | nothing. The pause ends with that till's own groups, before it is taken off the list. |
| the simulator: another till's backlog prolongs the pause | 2,001 of 2,002 sales, at 6 of 108 moments, which span 15 ms |

Since 160d9f38 a host takes no device off the list while it parks for that home, or while the cut shows its own notice as open. The notice's closing follows all that it has parked. The scene `a_sale_that_is_parked_during_the_pause_outlives_its_till` fails with the fail point `courier-unlists-its-own-parking`, and passes without it.

The removal of a closed notice could replace its own reopening in the same way. That was found by reading, and a32ac1a7 guards against it, with no test that fails without the guard.

That this bug caused 81014 is **inferred, and not seen**: the servers' disks were in memory, and went with the run. A copy of the till's disk ruled out a stale topology and an archived day, and its other reads and settlements were prompt. We first suspected its revocation, and then the full disk on which it started over.

## What else the product did

| seed | what happened | state |
| --- | --- | --- |
| 81019 | A server rebuilt a damaged state 13 s after a give-up, and logged that a unit was out twice. None was: that unit was refunded and resold in the region's last moments. The server replayed the whole roll call in one step, and `LateTwice` looks for a recovery only between steps. | Open: a false alarm. |
| 15910000094 | Under a role of 5 claims a second and 3 units, a till ended only three or four pending sales in ten seconds, and had five left after 90 s. Most claims were answered `Unavailable`. Why it is so slow was not traced. | Open: a stall. |
| 44000000941 | With every process starved, a till ended no pending sale for 108 s, and had one left after 180 s. | Not traced. |
| 3900000190 | After forces while the old voters ran, and a recovery's flag, 97 units of a stock of 96 were free or out. None was in two places. | Not traced. |

## What the checks did

| seed | cause | state |
| --- | --- | --- |
| 81019, too | Its absent till had been revoked, and the region was cut off just before the reinstatement. Its servers' logs show only the revocation, so the roll rightly left that till out. | Not mended. |
| 82006 | It replaced two servers, never shut them out, and so could not `accept` or `release`, as the error said. It then took the failed release for done, which gave 24 more breaches. On a copy of the disks, `shut-out` made all three commands work. | Not mended. |
| 15900000081, 15900000088 | The same in the simulator, whose operator shuts servers out only after a restore. A salvaged device waits for two removed servers. Its status speaks only of its hosts, which misleads. | Not mended. |
| 18910000173 | A forced seam's new leader held a refund back until it had silenced its rivals. It acted 2.9 s after its election, and the audit came 60 ms later, before that decision was in a cut. | Not mended. |
| `migration` | It kills a server one write later each time, until a start goes through. But each start leaves one more file in the seams' log, and starts grew from 1.3 to 3.7 s, as if by a sync for each. It was stopped after 17 minutes, some 295 starts and as many files, so **no till's migration was judged**. The short run takes steps of five. | Not mended. |

### Seed 31000000134

This failed before the check. `stranded_batch` replaced two disks in one instant, 11 ms after two devices were shown a batch that only those had. The third host had been sent it, but lacked its cause. That is outside the fault model, and the server was right to call the cut lost.

The script now waits, a millisecond at a time, until a third server has every batch that both of the two hold. A batch on one disk is still destroyed. Healing first would have brought the author back, and left nothing under way. Another model read the change.

Of 400 seeds, 390 keep their trace hash, and all pass. No fail point is assigned to this theme. Of 18 that were tried on 24 seeds, the same 8 are caught before and after, by the same seeds but for one. That one caught `group-merged-twice`, which a further hundred seeds catch nine times either way.

## After the fix

Twelve more seeds of `chaos` with regions ran on 6bc94e07, which has the released product, and four of the older check. Fifteen passed. In 83005, one sale with a `wait_ms` of 10 was answered `pending` after 5.3 s, where the rule allows 5. Its till had been put back to an old copy a second earlier, and the machine's load was about 300. That fits the known waits of a restored till, `deadline-2` and `tape-7`, and was not traced further. No other rule broke.

## A scene that rested on its seed

`a_far_grant_waits_for_no_bundle` passed at 3ff807e3 and failed at c8529c35, with 150 ms against 130. It compared two medians of a dozen waits, in steps of 10 ms. Over 96 seeds it fails 13 times on the earlier build and 11 on the later, and the mean waits are 137.6 and 143.8 ms before, and 137.9 and 143.9 after. So only the draws had moved.

It now takes the mean of 16 seeds, with the same limit. A model that had not written that change planted three bugs in the sending of bundles, and it caught each. Both forms hide a slow first grant, of about 560 ms, in 76 of 96 seeds with eighteen servers and 9 with six. That is as old as the earlier build, and was not traced.

## An erasure that was only partly mended

`parked-and-erased` passed in two whole runs of the tests, and failed in a third: the name was still in the restored servers' state after 180 s. So [its fix](where-features-meet.md) closed only one way to that. The run's files were not kept. The case is now an open bug that depends on timing, with its limit unchanged. It still fails the suite if a read shows the buyer.
