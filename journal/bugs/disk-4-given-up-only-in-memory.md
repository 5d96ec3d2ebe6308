# disk-4: a till on a full disk gave up its rights, and sold them after a restart (partly fixed)

**How it showed.** By attacking the fix of [limits-14](limits-14-open-on-a-full-disk.md), on processes. A till on a full disk hears of a restore, uploads all its sales, and shows a new holder with no rights.
An operator who sees that may well release what is frozen. The till is then given room and opened again offline, and it confirms a sale from its old rights.

**Cause.** It had started over only in memory. We had reasoned that the next open comes to the same conclusion, but that takes a server.

**Fix.** Before it starts over in memory, it strikes its holder out in the witness, which takes no room. The next open therefore takes a new holder. It can tell that from a copy, and does not say `restored`.

**Cost.** One sync, while the device waits. No encoding changes: the top bit of the witness's count says so.

**Where nothing can be overwritten.** A full disk that copies on write may refuse even that sector. The till then strikes its holder out in a [postscript](limits-14-open-on-a-full-disk.md). If it cannot make that either, it empties the witness file, which frees room and takes none. A database with no witness is a copy, so the next open takes a new holder too.
The cost is that this open says `restored`, since nothing is left to tell it from a copy's. All that the till had saved stays. Renaming or removing the file would say no more, and each has to write its directory.
We tested this with a limit on file sizes, and on no such file system.

**What is left.** A disk may take no change of any kind, as when it has been remounted read-only. No fix is possible there. Take two histories: in one the till hears of the restore, and in the other it stays offline.
Its disk has the same bytes after both, and an offline open has nothing else to go by, so it does the same after both. In the second it must keep its rights, since a restart is not a restore. So it keeps them in the first.

A second attempt added the postscript, which needs only a new name, and so narrows this to a disk that takes neither bytes, names nor a truncation. The argument above stands for that.

All that can be chosen is what it does before that. It could refuse to upload, as it once did, but then its sales would be only on a failing disk, and it would still sell its rights.
Its `sync` does not succeed until it can write, and [the runbook](../../docs/incidents.md#restoring) goes by that.

**Tests.** In `full_disks::`, `rights_that_were_given_up_on_a_full_disk_stay_so_after_a_restart`, and `rights_stay_given_up_where_nothing_can_be_overwritten`, which was the expected failure.
`rights_stay_given_up_on_a_disk_that_takes_no_change_at_all` puts the witness back as it was, and is expected to fail.
