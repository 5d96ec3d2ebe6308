# A check of the promises at 9ff6fb0d, with payments, SQL and lost regions

**The question.** Do the promises hold under load and faults, with payments, SQL, rights for one run, the stream in pages, detours and the new `give-up-region`?

The check is model-made, by a model that wrote none of the code, and shares no code with the project. It records all that clients send and get back while real processes fail, and judges that record. The machine's load was mostly 100 to 400 on 32 cores. Its disks were in memory, so it has no power cuts.

| build | seeds | with restores | with regions | passed | only what a flag accepts | other |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `9ff6fb0d` | 14 | 5 | 9 | 9 | 3 | 2 |
| `eae9d8a0` | 18 | 7 | 11 | 9 | 3 | 6 |
| `07bd151c`, by the old rules | 9 | 4 | 5 | 6 | 0 | 3 |

No seed was run again. No finished seed showed a wrong sum, a wrong SQL answer or a gap in the stream. Edits were lost, and their units resold, only where tills were destroyed after a backup and the flags were given. Two give-ups of the last build ended with no flag while tills came late, and passed with nothing excused.

## What the product did

| run | what happened | state |
| --- | --- | --- |
| by hand | A root was forced, one side added a scope, and both created one item. 1,504 and 1,165 of 1,000 units sold, and no alarm named them. | Fixed by 57818c01. The same steps now sell 1,000. |
| 9213 | A device with rights for one run kept a give-up waiting for good, while the command said that the wait ends by itself. | By design. The message and the manual now say so. |
| 9403 | Promise 20. A `hand_back` failed on a full disk. Twelve seconds later `holdings` had 12 units, a sale of 13 was refused offline, and the 12 were gone. | Open. The hand-back takes effect on each right that a later sale touches. A script shows it, also on a39acb0a. |
| 9411 | Promise 27. At the flag of `give-up-region`, four servers logged and counted a unit as out twice. It had been refunded in the region's last moments, and resold. The final books were right. | Open. By reading: that alarm is put off only while the roll call merges, which the flag skips. |

## What the check did

| seed | cause |
| --- | --- |
| 9202, 9206, 9208 | An item that a restore had lost was `unknown_item`, which is true. |
| 9210 | Four answers came 5 to 6 s late, each behind reads of megabytes of the check's own long notes. It now writes 14. |
| 9212 | It held the recovery's flag back for a `move`, which seems to wait for the recovery. Stopped by hand, and not judged. |
| 9214 | It did not know that a long list of alarms ends with "each of N more". |
| 9222 | Three gates took over 150 s to sync after a restore, with pages of 2 kB. The check's own process, which is their proxy, was 100 to 350 ms behind, against 1 ms at rest. They then synced, but the run met its time limit, so its stock was not judged. |
| 9225 | It destroyed two tills early, and then would not give the flag. Stopped by hand, and not judged. |

## Changes to its rules

- **New:** 130, 131, 140, 170, the stream under all rules for a live audit, and rights for one run. Each of 26 faults that were planted in records was caught. None was planted for the give-up's rules.
- **Stricter:** `unknown_item` after a restore is right only for a lost item that has not been created again. It used to be excused for that item at any time.
- **Changed with the product:** a give-up needs no flag. With it, only the edits of the tills that stay away may be missing, until they call.
- **Wrong, and mended:** "each of N more" passes if N is right. A native copy of a folder may say `restored`. An order's total is shared and rounded down, and not its discount, which the manual now says.

**Not tried:** real browsers, PostgreSQL, mixed releases, archives, erasures, and rights for one run across a restore. No server had enough devices to share them out. The key filter met only small states. Far hosts were killed with parked edits, but only by chance while new items were made.
