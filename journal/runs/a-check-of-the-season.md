# A check of every promise at 22ab91a1, and of the season's features

A model that wrote none of the code made this check.

**It does not pass.** No judge found a lost edit, half a sale or a unit sold twice. But the default restore failed on an older bug, which is open, and two other runs failed on a starved machine.
Seeds were from 25885394, and disks in memory. The 32 cores were shared with builds: the load was 153 on average, and at most 272.

| part | result |
| --- | --- |
| the known bugs' cases | 141 of 142. `tickets-4` could not tell. |
| the cases from the field | 14 of 14 |
| attacks | 31 of 31 as they must be. `dead_lanes` and `dead_voter_and_restart` fail, as stated limits. |
| the outside check | 19 of 20 runs |
| the audit's `upgrade`, `tickets`, `power`, `store` and `crowd`, with the Python and Kotlin SDKs | 5 of 5, in 2.36 million checks |
| a default restore, seed 25885395 | fails, before its record was judged |
| the simulator, 24 seeds of each of 21 themes | 504 of 504 |

The audit's `soak`, `migration`, `box_office`, `dark` and `put_away` were not run. Nor was that table run on any later commit: summaries, archiving, the quicker restore, abridged stages, the rush rule or chains.

## The failures

**The default restore.** The run had replaced a server after its backup. That shuts the server out, so its seals no longer count, and a till gets new seals only for the rights that it still holds. After the restore, 11 honest devices were quarantined, and a till's `sync` never ended.
One till and one sale show the same on 87cbd66b, and not if the till used another server. `cluster accept` then puts the sale and the stock right. A backup after each replacement would avoid it, and nothing told the operator so.

**The outside check, seed 25885394.** From 90 s to 150 s, with no fault left, connections kept breaking, while the load rose to 270. Ten browsers of this check's own added to that. The operator's reads were `unavailable`, so the check found no pending sales to abandon, and later blamed the servers for those. Its single proxy was most likely starved.

**`tickets-4`** counted other than 400 shortages after 400 refusals. Its logs were gone, so a probe made 72 such rounds. One fell short, on 87cbd66b: a seam's lead was handed over, the till followed, and a new connection ends all shortages. That is the likely cause here too.

## The new features

Scripts used the command line, JSON lines and the gateway, with devices of 0.1.0 beside new ones. Most ran on builds from just before each change landed.

| promise | what was done | result |
| --- | --- | --- |
| A partial backup restores with no half sale, no refund before its sale, no unit twice and no lost receipt, and never replaces a whole one. | 7 runs (seeds 1, 2, 3, 5, 6, 9, 10) of 6 servers, with kills and two splits. Both sides made 5,717 sales of both sites' stock and the root's, and refunded each other's. 35 restores were judged by the tills' record. | Held. |
| An early upload gives no wrong answer. | A kill, a failed sync, a full disk, or both a full disk and a kill, between the two syncs of a sale or a confirmation. | Right in all 8 cases with the witness kept. Of the 8 with it lost, see below. |
| New keys break nothing. | 4 renewals under trade, an emptied server, and 40 moves, of which 30 were killed. | Every sale was in the takings, and all 667 codes that were scanned admitted. |
| An erased name is gone, and the sale is whole. | Sales, reservations, transfers, notes and gateways; repeated calls; a copied till, an absent server, an upgrade, and restores. Tills, gates and inspectors tried to erase. | Held, but as below. |
| Archiving changes no takings or stock, and keeps what comes late. | 3,012 sales, with the command and a server killed nine times, and restores from before, during and after. | Held, but as below. Passes for a later day still admitted. |

| found | since |
| --- | --- |
| A gate that scanned for an archived day admitted refunded and used tickets. | Fixed, and checked again. |
| A late transfer or scan of an archived sale raised an alarm against an honest device. | The same. |
| A gateway of 0.1.0 streamed every archived sale as gone. | `archive` now refuses while there is one. Checked. |
| A till could block archiving with one row. | Fixed, and checked again. |
| An archived customer could not be erased. | The same. |
| A restore brought back a name that a gateway had erased, if the gateway was lost too. | Fixed, if any `cluster` command ran in between. Checked. |
| `erase` passed over quarantine in silence, and its dry run listed sales that it would not erase. | Both say the truth now. Quarantine still keeps the name. |
| `--matching` misses a declined sale, and a revoked till never purges. | Limits. |
| A second refund of an archived sale raises no alarm, and a late upgrade cannot be refunded. | Limits. |
| A till that stopped between its two syncs, and then lost its witness, lacked a sale that the servers had. Its retry sold again. | Fixed for a kill, and checked. It remains after a failed sync or a power cut. |
| A partial backup in a partition's first seconds failed after 21 s. | A fix has landed, and was not checked. |
| If a partition begins during a whole backup, the far side may say that "the latest whole backup" completes its partial one. Only the one before does. | Open. The restore refuses. |

## The tests that were changed

Those from 87cbd66b to aba27a76 were read, but for the lab's loader and benchmarks. Four were looser.

- The festival's `uplink` let four guests in twice. It has one guest again, who walks on once the second gate's file has the hint. It passed 20 runs, ten at a time, and fails with that gate's Wi-Fi off. It sets no limit on how quick a hint is.
- `mishaps` now tries again until a used ticket's warning shows.
- `seat-14c` no longer checks that a refused seat turns grey.
- The fuzzer of backup files now starts only from files of format 33.

## The check's own mistakes

Two runs of the archiving script archived nothing: one had a build without the command, and one lacked the new flag for old gateways. One partial backup's run named five hosts for a scope, and did not start. None is counted above.
Seed 9 ended at the refused restore, before its tills came back.
