# A check of the last fixes, from 05bf0ab9 to ea26dad6

A model that wrote none of the product's code made this check, with disks in memory on a shared machine. It is not the whole check: it ran what [the one before](a-check-after-the-season.md) left out, and tried the fixes made since.

| part | build | result |
| --- | --- | --- |
| `migration` | 05bf0ab9 | Passed, through 161 kills and 161 power cuts. |
| `soak`, cut to 8 minutes and 54 restarts | 05bf0ab9 | Passed. Each server stayed under 140 MB of memory. |
| the new `chaos` | 05bf0ab9 | 10 of 12 seeds. In the other two the scenario drew a setting that servers refuse, which was mended. Its short form passed 20 of 20, ten at a time. |
| `chaos`, from 851745854 | c0a4d1ca | 10 of 10, after the changes to seals, first elections and "sold out". |
| `chaos`, from 72138613 | ea26dad6 | 4 of 4, after the changes to credit and probation. |
| a default restore under faults | c0a4d1ca | Passed. All 2,827 edits that the backup lacked came back. |
| the simulator, from 102509713 | the seals' change, before it was merged | 1,008 of 1,008 seeds, over 21 themes. |

One early run of `chaos` failed its rule on takings, because the judge did not know that tills of one name get a tag. The manual says so, and the judge was corrected.

## Trying to break the fixes

Old gates and erasing were tried on a build of that change from before it was merged.

**Old gates: one wrong answer was left.** A gate of 0.1.0 that enrolled after the archive, and watched all of `gate/`, admitted used and refunded codes. One that asked for the archived day alone admitted nobody, though its `watch_gate` had no answer in 5 s.
`archive` rightly refused for an old gate of another site, also when that was off and the servers had restarted. The list stayed closed through a restore.

**Erasing held** for accepted, discarded, reinstated, archived and gateway sales, with a host down, the command killed, an old disk and a move. Servers' logs kept the names, as the manual says they do after a backup. A till that stays revoked keeps its own copy.
Restoring a backup in which a sale was still undecided brings its name back into quarantine, until an `accept` erases it again. The search was for plain bytes, so it can miss a compressed copy.

**A restore after a replacement held,** in 6 of 6 runs. Five tills sold, refunded and handed back through a server that was restarted, emptied, and then replaced, dead or alive. One backup was restored twice, and no till was quarantined.
The four new tills lost nothing. The till of 0.1.0 lost its sales since the backup, as that release does, and each first restore raised the alarm. In two runs the second restore did not.

## `put_away` failed 3 of 9 short runs

Each time, an erased name was in one file of a server's state. The search had not run out of time: one pass found nothing, and the pass that is recorded then found the name.
In the two runs whose logs were kept, that server rewrote its files within the same seconds. So a pass had probably missed rows as they moved to a new file. The disks were gone by then, so that is inferred.
A pass now goes on until no file is new. Its limit is the same, and six runs then passed, two of them on seeds that had failed.

In 9 of the last 12 runs, names stayed in some file for about 45 to 55 s. A rewrite waits for every older snapshot, and what held one that long was not found.

## The tests that changed

| test | verdict |
| --- | --- |
| the simulator's reset after a hang-up | As strict. It drops only what a closed connection could never deliver. |
| the simulator's abridged stages | The chase and the oracles are stricter. But no seed now runs the device's own expansion of such a stage. |
| the traces' first elections | Stricter: no campaign is suppressed. |
| the scripted test of asking for seals again | Deleted with its mechanism. Its system test is kept whole. |
| the probation's test | As strict, with the new schedule's exact times. |
| the credit's test | About as strict. Its baseline is now the price after one tick, so "it falls" is measured from a higher start. |
| `mishaps` | Strict again: no second try. That case passed 20 of 20. |
| `uplink` | A hint gets 1 s, and not 120 s. It passed 20 of 20. The first version had no wait at all, which the product does not promise. |
| the fuzz target `backup` | It makes each server's copy again, and combines backups. Its seeds and 6,000 random changes of them ran with no panic, but with no guidance by coverage. |
