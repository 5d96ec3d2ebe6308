# A group takes two syncs

**The problem.** Since [the marker is synced](a-durable-marker.md), every group took three syncs in a row: the witness, the marker's directory, and the ring. With 10 ms syncs a till answered in 40 ms at peak, where it had taken 24.
A trace of the causes gave 7.5 syncs for each action: 2.9 for groups, 2.9 for a gate's cuts, and 1.7 for a till's.

**The choice.** The marker [bears the witness](../../crates/device-store/src/bearer.rs), so that one `fsync` saves the bytes and the new name. And a cut for a watch with an interval waits that long for a sale's sync.

## Options

| option | syncs | verdict |
| --- | ---: | --- |
| The witness's own file gets a new name at each write. | 2 | Not built. The path that an app names would have no file, for its lock or for a link to it. Every folder would need a migration, and no earlier release could read it. |
| The marker is a hard link to the witness. | 2 | Not built. `rsync -H --inplace --delete` makes the old link again and overwrites the bytes, which leaves no trace. |
| A new witness file for each write | 2 | Not built. It needs room for each sale, and inode numbers come round again. |
| **The marker bears the witness, and the witness's file gets a copy.** | **2** | Chosen. It adds one state to an open. A closed folder is as format 35 leaves it, so nothing is migrated. |
| The marker and the ring are synced side by side. | 2 at once | A copy can have a sale that a power cut undoes. |
| A group that spends no right takes one. | 1 | Each of three orders loses something. See below. |
| The *carrier*: the marker keeps every frame, and the ring is not synced. | 1 | Built in `a1b2a0bd`, measured, and removed. |

## What one sync loses

[The model](../../testing/witness_model/README.md) finds nothing in the 3.9 million worlds of the chosen order, with two groups and two stops.

| one sync, for | order | after a power cut |
| --- | --- | --- |
| a plain edit | The witness does not advance. | A copy lacks the edit and does not know it, even with no cut. That was [roll-4](../bugs/roll-4-copy-that-lacks-plain-edits.md). |
| a plain edit | The witness is synced after the answer. | A restore then has the same effect. |
| a plain edit | The ring is synced after the answer. | Losing the witness loses the edit. That was [K17](../bugs/K17-uploaded-before-its-last-sync.md). |
| any group | the carrier | Losing the marker loses answered sales. A snapshot of the database's volume can sell them again. |

A plain edit needs the witness because a copy that lacks one tells a restored cluster that it has brought everything back. So notes and scans keep two syncs.

The carrier's second case can be closed, by taking two syncs when the witness is on another volume. The build did that. The first stays open: an open would have to call a missing marker damage, and a backup tool misses that very file whenever it is renamed under it.
There is also a third. A copy cannot tell whether the carrier's last sale was answered, so it must either drop an answered sale or upload one that the original has undone. That needs a new rule on the servers.

## Modelled disks

One site of 60 devices had `peak.toml`'s mix and rate for each, with own disks, for 20 s. The three builds took turns, on seeds 611 to 613. No run had a violation.
**The machine was busy,** and the servers were starved for 7 to 15% of each run, so the times are some ms too long. The counts do not depend on that.

| | three syncs, `2eb13f9b` | two | the carrier |
| --- | --- | --- | --- |
| a sale from the assortment at the till, p50, ms | 41; 38; 37 | 30; 29; 26 | 17; 16; 16 |
| tap to gate, p50, ms | 105; 98; 96 | 90; 88; 82 | 77; 75; 78 |
| tap to gate, p99, ms | 207; 192; 191 | 181; 176; 145 | 157; 148; 175 |
| syncs for an action | 7.4; 7.6; 7.6 | 5.9; 6.1; 6.0 | 4.8; 5.0; 4.9 |

The last two columns both have the later sync of a till's cuts. A prototype of that by itself took 7.5 syncs to 6.8, and moved no time. So the bearer has the rest, 0.8, and all of the gain at the till.

## Real disks

These are medians of a plain commit through JSON lines, in ms, in three rounds of 300, with the builds taking turns. The last three rows are images under a loop device, on the disk of the first row. That was busy with other work for two of its rounds.

| | three syncs | two | the carrier | flushes for a commit |
| --- | --- | --- | --- | --- |
| ext4 with no journal | 11.9; 11.9; 1.4 | 8.2; 8.3; 1.5 | 5.5; 4.7; 1.3 | not counted apart |
| ext4 | 3.2; 2.9; 2.6 | 3.1; 2.8; 2.6 | 2.3; 1.9; 1.9 | 4; 3; 2 |
| XFS | 3.1; 3.4; 3.0 | 3.1; 2.9; 3.1 | 2.2; 2.3; 2.5 | 4; 3; 2 |
| btrfs | 8.4; 6.4; 6.7 | 6.3; 5.5; 5.4 | 4.2; 3.3; 3.7 | 6; 4; 2 |

**So the lab flatters this.** It charges every sync alike. Where there is a journal, the sync that saves a name costs two flushes, and only one in four is spared. That shows on a disk whose flushes are slow or queue, and not on a quick one.

## Which file systems

`scripts/power-cuts` clones a mounted image in one instant while a device commits. It then opens the clone, and also puts an earlier backup back into it.
There were 60 cuts on each of ext4, the same with `data=writeback`, with fast commits and with no journal, XFS, and btrfs. None lost a synced name or a commit, passed for a restore, or missed one.
Over half took back the marker's unsynced rename, so the cuts do lose things. With `fdatasync` in place of the `fsync`, 16 cuts of 16 lost the name on each ext4 that has a journal.
That is one kernel, and a disk that never reorders its writes.

That kernel had no f2fs, so f2fs keeps three syncs, as do overlayfs and Apple's. **So does Android on any file system,** since its files have no creation times, and no sync of the marker saves the birthmark's name. Phones therefore gain only the fewer syncs for cuts.
tmpfs gets two, since nothing on it outlives a power cut. That also makes the lab's own disks stand for a checked file system.

## What else is on the path

A sale with free syncs takes 2 ms on a busy machine, of which a mere `status` takes 0.9. Its profile is flat, with no function of ours at 1%. It changes threads twice, and makes some 25 short system calls beside its syncs. Nothing there was worth removing.

## What was guessed wrong

- Two syncs in place of three should have gained a third on any disk. On a quick one with a journal it gains nothing that could be measured.
- The prototype's design renamed the witness itself, and took a migration for granted. The marker was already a file that renames itself.
