# handheld-6: `unwatch` filled the disk for good

**Found by** the test pass on a device as an app drives it.

**How it showed.** A device with 78 MiB of rows and 63 MiB free unwatched them, and then failed every edit, through any restart.

**Cause.** SQLite logs each page that it frees, and a turn was filed in one transaction. A failed flush left the log at its size, and every open had to make the same flush.

**Fix.** Deletions are [filed in steps](../decisions/filing-in-steps.md) that fit the room, and a flush that finds the disk full empties the log.

Looking for the same mistake found a second way: a device that watched more than its disk holds could not `unwatch`, since two turns of rows had to be filed first. The rows of a new shape now end turns early as the room shrinks, and stop 2 MiB short of a full disk.

Rows that arrive a few at a time, in cuts, and the device's own edits can still take the last of a disk. Other files must then make room. That was not tried, for lack of time: a cut also brings rights and receipts, so it cannot simply be refused.

**Cost.** One more pass over a turn's keys, if the database is larger than an eighth of the free room.

**A third way** made `handheld-6-overfull` fail twice in whole test runs on a loaded machine. The first guess was the moment of its kill, which plays no part. After an `unwatch`, tidying deletes the rows in steps, and asks for no sync. Only a saved turn is filed. A new shape's rows were refused until those deletions were filed, and the cut that would have brought a sync comes only after the rows. So the device reconnected and refused, over and over, with 29 MB of deleted rows in its database. On an idle machine the case's sale and `sync` happened to save the last deletion.

Now a refusal for lack of room asks for a sync, if anything is unsaved. A purge already did so.

| runs that stuck | before | after |
| --- | --- | --- |
| `handheld-6-overfull`, 16 copies on 6 cores of a loaded machine | 10 of 16 | 0 of 16 |
| a `watch` within 135 ms of the `unwatch`, with no sale between | 12 of 12 | 0 of 12 |

**What is left.** The check for room does not count the database's free pages, and the file shrinks only if the disk can hold the other rows twice more. So a device that filled its disk, and keeps more than about 1 MB of other rows, takes no large shape after its `unwatch`. Counting those pages may not be enough: the journal and SQLite's log need room outside the file, and the device stopped just where that ran out. No fix was tried.

**Tests.** The cases `handheld-6`, `handheld-6-overfull` and `handheld-6-at-once`, and `remainder_tests`. The cases `handheld-6-growing` and `handheld-6-kept-rows` are expected to fail.
