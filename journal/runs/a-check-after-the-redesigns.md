# A check of every promise at 7332fcb6, after the redesigns

**It does not pass.** At this commit no judge found a lost edit, a unit sold twice or a false refusal. But the audit's `crowd` found that an SDK's read can be stale, which is still open, and one run of the outside check failed when its own proxy stalled.
Seeds were from 166960845, and disks in memory. The 32 cores were shared with the test suite: the load was 63 on average, and at most 164.

| part | result |
| --- | --- |
| the known bugs' cases | 142 of 142 as they must be |
| the cases from the field | 14 of 14 as they must be |
| attacks | 31 of 31 as they must be. `dead_lanes` and `dead_voter_and_restart` fail, as stated limits. |
| the outside check | 19 of 20 runs |
| the audit's `upgrade`, `tickets`, `power`, `store` and `crowd` | 4 of 5 pass. `crowd` fails. |
| a default restore | 1 of 1 as they must be |
| the audit's `box_office` (promises 104 and 105), seed 972879451 | passes, 11,667 checks |
| the audit's `dark` (promise 106), the same seed | passes, 66,198 checks |
| `dark` for 40 s on seed 3, which failed before a fix | passes, 33,165 checks |
| the simulator | 11,232 of 20,160 seeds ran, and none failed |

The simulator was stopped after 19 minutes. The audit's `soak` and `migration` were not run.
In `dark`, a gate that joined after 100,000 scans had them in 0.9 and 0.8 s. Its own memory went from 9.7 to 26.3 MB, and from 10.3 to 18.0 MB.

## The failures

**`crowd`** broke `ends_as_the_export` for 4 of its 113 views, and that is the product's. The four were the last reads of its Python and Kotlin devices. Each lacked nine groups that had been written 0.46 to 0.82 s before, under a shape with no live query.
The 30 JSON devices that hold those rows had them, and so did the export. Since [a device syncs only for a reason](../decisions/syncing-for-a-reason.md), a plain read can be a second behind, and the SDKs have no `read_latest`. A live query does not lag like that. The short audit uses no SDK, so it cannot show that.

**Seed 166960846** of the outside check had two `takings` calls answer `unavailable`, which the judge counts under promise 67. The checker is also the proxy of every link, and it stalled during the final reads.
All five servers found themselves isolated within 34 ms of each other, 33 s after the last fault, and 30 devices hung up in that second. It was not run again.

## Two earlier runs

| commit | what ran | what failed |
| --- | --- | --- |
| bed207d5 | 6 runs of the outside check, from seed 160750883, and 94 cases of known bugs | Seed 160750888 broke promise 16. Three cases could not start, for want of built SDKs. |
| acb60d9a | 5 runs of the outside check, 113 cases, 17 attacks, `box_office` and 768 simulated seeds. It was stopped for a further fix. | `tickets-4` could not tell. The lost value was only half fixed. |

**The lost value** was the product's, and new: [unseen-1](../bugs/unseen-1-blind-write-replaces-unshown-value.md). A till with a full disk replaced a value that had reached it, and that it could not show. A script of two cases then showed it on demand.

| the write comes | 49797d0, 7ae7b907 | bed207d5 | acb60d9a | 7332fcb6 |
| --- | --- | --- | --- | --- |
| before any sync has failed | refused | **value lost** | both values kept | both values kept |
| after a read whose sync has failed | refused | **value lost** | **value lost** | refused |

**`tickets-4`** counts a till's shortages after 100 refusals. Just then, 2 s after the founding, its seam's lead was handed over. A till follows the lead, and a new connection ends all shortages, as promise 58 says.
The case does not log the till's connections, so that step is an inference. A handover made on purpose ends them in the same way, also at 49797d0.

## The tests that changed

The changes to existing tests since 7ae7b907 were read, apart from most of those in `crates/device` and `crates/device-store`. They are as strict as before, but for these:

| test | what it no longer checks |
| --- | --- |
| the seam's `final_answers.rs` | That all of a far crowd hear `sold_out`. By design they may now hear `none_now`. |
| the simulator's shown view | That it has every cut which has arrived. It must be a true state with all that was saved or shown, and may lag. |
| the simulator's workload | Blind writes to keys that a device holds. It also takes a device's own word that its disk is failing. |
| the scene of a replaced leader | A claim that is already waiting when that leader resumes. The claim now comes 400 ms later. |
| the `box_office` audit's rule on closings | That a till's catalog never goes back from closed to open within one closing. The old rule was wrong: it took two closings for one. |

The `store` audit's rule `shown_survives` was wrong too. It took a device's own unreceived edit, from an earlier run on the same disk, for another's.
