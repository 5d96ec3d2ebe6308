# limits-14: a device did not open on a full disk (partly fixed)

**How it showed.** A till was closed or killed with sales in its outbox, and its disk filled. It would not open, so it could neither show nor upload them.

**Cause.** An open files the old journal and records a new run. And SQLite needs room for an index of its log even to read.

**Fix.** An open that fails for its disk is followed by one that takes no room. That reads the database through a connection that makes no file, and keeps the old journal and its own writes in memory.
Every write first tries to file those, and the device tries one each second. The sync after the first that succeeds begins the run as usual, with the same rights.

Until then no disk knows of the run, so the next could reuse its claim ids. It asks only for sessions that upload, as a device with too many runs does. Of a newer topology it takes only where the hosts are.

A kill may have come between a sale and its witness. If that sale were shown, a backup from before it could sell its units again. So this open first ends the last run's sync, which only overwrites the witness and [then the note](opened-2-noted-before-witnessed.md).

A reserve file would have been less code. But it must be as large as a flush, some 20 MiB, and whatever is filling the disk takes the room as soon as it is given up.

**A new holder.** At first a restored copy did not open, and a device could neither follow a restore of the cluster nor give up a lost cut, since each must record a new holder. Now that write waits in memory with the open's own.
The holder claims nothing until it is on the disk, so it may be forgotten. The old one [must not come back](disk-4-given-up-only-in-memory.md), though. The app may thus be told of several holders, none of which had a right.
A device whose outbox is empty calls no server until it has room, so only then does it hear of a lost cut.

**After a kill in a sale (K75).** Such a device did not open on a disk that cannot even overwrite, since it could not end the last sync. There are two states.
If only the witness has the sale, no backup can pass already. So the frame stays there, and reaches the journal before the first write.
If the journal is ahead of the witness, the open puts the newer witness in the name of an empty file, a [postscript](../../crates/device-store/src/postscript.rs), and moves the marker past the old one.
Emptying the witness would have stranded the till's rights at a restart. A disk that takes no new name either still does not open in that second state.
We tested this with a limit on file sizes, and on no file system that copies on write. The tests are those of `full_disks::` that end in `where_nothing_can_be_overwritten`.

**Cost.** None with room, and no encoding changes. On a disk that is nearly full, each try may merge the whole journal before it fails, and holds the device meanwhile. Each open on a full disk uploads the whole outbox again.

**Test.** `salvage::a_device_opens_on_a_full_disk` was the expected failure. So were `a_restored_copy_opens_on_a_full_disk` and `a_till_on_a_full_disk_uploads_to_a_restored_cluster`. `full_disks::` has those and the rest, on processes, and `crates/device-store/src/tests.rs` has two of a read-only store.
