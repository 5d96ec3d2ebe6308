# Filing a turn in steps

**The problem.** Deleting N bytes from a device's database took N bytes of SQLite's log, so [a device filled its own disk for good](../bugs/handheld-6-unwatch-fills-the-disk.md).

| option | verdict |
| --- | --- |
| Turn `secure_delete` off. | Freed pages would keep erased names, and a salvage would find deleted records. |
| End a turn by the bytes that it frees. | Each deletion would need a read while the replica is held, and a device that is already stuck has a long turn in its journal. |
| Several transactions, with the journal to finish them. | A copy of the database could have half of a group, since a backup tool may have taken the journal earlier. |
| **Commit the deletions as a list, then make them in steps.** | The database always has a whole turn. A disk with room never has a list. |

Only the last was built. A step replaces blocks of at most an eighth of the room. The list is the value of the database's last record, so it has a block's checksum and needs no new table. An earlier release ignores it, and replays the turn from the journal.

**A wrong guess** was that this would be enough. A device that had watched more than fits stayed stuck, since its journal held rows and no deletions.
