# The witness's marker is synced with each sale

**Problem.** [The marker](witness-marker.md)'s renames were not synced, so after a power cut the witness went by its `ctime` and the boot id. That missed restores ([K23](../bugs/K23-restore-after-a-power-cut.md)), and took a plain power cut for one ([disks-2](../bugs/disks-2-power-cut-taken-for-a-restore.md)).

| option | why not |
| --- | --- |
| Write the time before the frame | A cut can keep the inode's times and lose the data. A clock that goes back still hides a restore. |
| `fsync` the witness after the rename | It commits the rename on ext4, but no file system promises that. The marker could also get ahead of the witness. |
| Sync the directory after the journal | A copy could have a sale while an earlier backup still passed for the original. |
| **Sync the directory between the witness and the journal** | Chosen. |

**Cost.** A third sync for each sale. The earlier measurement of the bare calls on ext4 was 514 µs against 233 for the witness's part. Nothing was measured anew.
With [the early upload undone](../bugs/K17-uploaded-before-its-last-sync.md), an answer comes one sync later and an upload two.

**Earlier formats.** Deleting the guess altogether would miss a restore of a folder that format 34 left at a power cut, which that format noticed. So its record is still read, and never written.
A frame that follows the head's accounts for a later `ctime`, which mends disks-2 for those folders too. The first sync moves any earlier witness to a new file, after which no earlier backup matches it.

**What was guessed wrong.** The first design took a false verdict to need a `chmod`. The witness's own write moves `ctime` too.

**Since then** the marker [bears the witness](two-syncs-for-a-group.md) where the file system allows, which spares the third sync.
