# Noticing a backup that is put back in place

**Problem.** Two ordinary habits sold a seat twice. A witness that the app had named was believed even as a copy, and every SDK's README names one.
And `cp -a backup/. till/` keeps each file's inode, so the default witness passed for the original. Both were seen on real processes.

The first needed only a deletion: `believes_copy` is gone. The second needs something that changes with each sale, and that a restore cannot set back.

| option | why not |
| --- | --- |
| No default, and a witness outside the directory | Ten lines no longer work, and the app's whole folder is restored as easily as the device's. |
| A new witness file at each open | It misses a backup from the same run: back up at night, sell, be killed, restore. |
| Record the time of each write, and compare it with the file's `ctime` | A `chmod` leaves the very same inode, bytes, `mtime` and `ctime` as a restore in place. It also trusts the clock. |
| A symbolic link as a canary | `rsync --inplace` leaves a link alone if it is unchanged. |
| **Rename an empty file after each write of the witness** | Chosen. |
| The same, and sync the directory each time | It is a further sync for each sale. |

Only the last two were measured, with a script of the bare system calls: medians of 300 on a loaded machine's ext4.
A witness's write took 185 µs, 233 µs with the rename, and 514 µs with the directory's sync too.

**Why a rename works.** A tool that keeps newer files leaves the newer name. One that deletes them must make the older name afresh, with another inode or time of creation.
A crash can only leave the name behind the witness, which is allowed. The marker needs just a number and a fingerprint in the witness's sector, so it does not depend on the journal's layout.

**Format 33.** The mark lies in bytes that format 33 neither reads nor writes. A witness with no mark is believed while no marker has moved.
That first left a hole: `rsync --inplace --delete` of a backup from before the upgrade removes the marker too. So the first open moves such a witness to a new file, once.

**What it costs.**

- A witness has a companion, so its directory must be writable, and must last as long as the witness.
- A tool that lists a selling device's files and reads them later may find that the marker has gone. The backup is none the worse.
- On a file system whose inode numbers change at each mount, such as FAT, a named witness now strands rights as the default one always did. Put the witness elsewhere.

**After a power cut.** The cut takes back the renames that the file system had yet to commit. A backup of the same run, put back in place, then matches the marker again.
It has overwritten every synced byte, so no content can tell: any file that was durable before the sale may be in the backup. What is left is the witness's `ctime`.
So each witness also records the boot and the time of its write, in the same sector and the same sync. A close, or the next open, syncs the directory and erases that record.
A witness that still has it, from another boot, and that has been changed since its write, is taken for a restored one.

- The price is a false verdict, which strands rights and sells nothing twice. It takes all of: a run that never closed, a reboot, and a `chmod`, `chown` or new hard link of the witness before the next open.
  Those leave exactly what the restore leaves. Where the system does not name its boots, as on macOS, a kill and such a change are enough.
- An `fsync` in place of the witness's `fdatasync` was not tried. It would commit the file system's journal for each sale, which is what the directory's sync costs.

**Links.** The marker lies beside the file that the witness's path leads to. It first lay beside a symbolic link, so a link in a directory that did not last made every open a restore.

**What it cannot see.**

- A snapshot of the whole disk.
- The restore after a power cut that is described below, if the machine's clock has also gone back to before the backup, or if only the disk lost power and the machine ran on.
- Where the platform gives no time of creation, the fingerprint is the inode number alone, which a file system may give out again.

**Tests.** `crates/device-store/src/restore_tests.rs` runs nine ways of restoring with `cp` and `tar`. Three of them imitate rsync.
Tests that stand for a snapshot or a crash by copying files now call `pass_for_original`.

**Since then** the directory is [synced with each sale](a-durable-marker.md), and no time is recorded.
