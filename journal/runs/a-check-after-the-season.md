# A check of every promise at 635fd0bc, after the season

A model that wrote none of the code made this check.

**It does not pass.** No judge found a lost edit, half a sale or a wrong answer. But an erased name can stay in a gateway's files, two simulated seeds failed, one reader stalled, and one case could not tell.
Seeds were from 215610178, and disks in memory. The 32 cores were shared with the test suite: the load was 56 on average, and at most 93.

| part | result |
| --- | --- |
| the known bugs' cases | 141 of 142. `tickets-4` could not tell. |
| the cases from the field | 14 of 14 |
| attacks | 31 of 31 as they must be. `dead_lanes` and `dead_voter_and_restart` fail, as stated limits. |
| the outside check | 20 of 20 runs |
| the audit's `upgrade`, `tickets`, `power`, `store`, `crowd`, `put_away`, `box_office` and `dark` | 8 of 8, in 4.4 million checks |
| a default restore, seed 215610179 | passes. [seals-3](../bugs/seals-3-restore-after-a-shut-out.md) is still open. |
| six servers with small logs, through ten rounds of flipped bits, old or empty disks, splits and kills | All 3,023 sales with a receipt were kept. Two alarms rightly named the script's sales for the other site's gates. |
| summaries at four servers, through refunds, erasures, a rebuild, two moves and an archive | No wrong answer. One step failed, since a reader was `unavailable`. |
| the simulator | 9,504 of 20,160 seeds ran, and 2 failed |

The simulator was stopped after 28 minutes. The audit's `soak` and `migration` were not run.

## The failures

None is fixed at this commit. The two probes below only sought a cause, and count as no pass.

**An erased name stays in a gateway's files,** against promise 109. Archive a day, and then run `erase --matching … --archive FILE`. The name was still in `changes.db-wal` 64 s and one sale later. Streams, tills and supervisors were clean, and so was the gateway if the erasure came first.
The gateway empties that file only when `may_be_erased` holds for a row, and an archive's removals do not count.

**Seed 4215610586** ended with two hosts that differed, with the alarm on. That is the known issue of repeated forgeries. One host's pause between mendings had doubled to 128 s, and the simulator waits 90 s. In a probe that waited longer, the host mended as its pause ended, and no rule was broken.

**Seed 20215610185** had a read time out on a link of 321 bytes a second, which is the simulator's fault. A device closed a connection while a read was in the air. The answer of 83 kB then went on filling the link, where TCP would have reset it. In a probe that ends it at the close, no rule was broken.

**A reader was `unavailable` for about 20 s,** and the script allows 12. It could reach only one host, and its site was moved off that host and back. A device that a former host has answered asks again only after 20 s. That code has not changed since 87cbd66b. The cause is inferred from it and the timing.

**`tickets-4`** miscounted shortages, for the third time. This time the logs were kept: its seam's lead was handed over 0.55 s before the case ended. A till follows the lead, and a new connection ends all shortages, as promise 58 says. The till's own move is not logged.

**`scripts/audit put_away`** gets no mount namespace, so it left seven mounts behind.

## The documents

Every command of [past days](../../docs/past-days.md) and of [partial backups](../../docs/backups.md#partial-backups) was run on six servers.

| promise | result |
| --- | --- |
| 107 | Held. Two sides restored together, and so did one side with the whole backup. One alone was refused, and none replaced the whole one. |
| 108 | Held, with a pass for a later day and a late refund. |
| 109 | Held, also through a restore, but for the gateway's files. |

The page does not say that `erase --archive` leaves the cluster's live orders alone, so that it must be run both ways. Only `--help` does. When a name leaves servers' logs, and how far back those reach for a backup, were not tried.

## The tests that changed

These were read against 87cbd66b, and not run.

| test | verdict |
| --- | --- |
| `seat-14c` | As strict. Its check for overflow has moved to `box-office`. |
| `mishaps` | A wrong first answer about a used ticket fails again. It still retries after "cannot find out just now", which used to fail. |
| the scene of the host that gives its scope up | Stricter. Every old case still runs. |
| the simulator's restore, and its use of `bar()` | As strict. `bar()` is what the status used to return. |
| the hostile bench | As strict. |
| the fuzz target `backup_file` | As strict. It starts from the latest format again. |
| the fuzz target `backup` | A little narrower. It no longer makes each server's copy, which is now `keep_own_scopes`. It never combines two backups. |

The simulator's chase cuts a device off only after a plain stage, and never after an abridged one. The scene of the chased gate has only plain ones, and is still cut off 41 times.
