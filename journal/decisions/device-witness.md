# Telling a restart from a restore

**Problem.** A restored database shows rights that its lost future may have sold. A crashed one must keep its rights, or every crash strands stock.
All of this was reasoned, and is pinned by `crates/device/tests/scripted/restore.rs`.

**A counter is not enough.** The database is written first, so a backup can be one unconfirmed sale ahead of the witness. Let the device lose that
sale, sell something else, and then be restored from that backup: the counts agree, and the other sale's unit is still unspent in it. So the witness
names the run too, and each open moves it. The database also remembers the witness that its run inherited, so that a crash during that move is not taken for a restore.

**What advances it.** Spends and hand-backs, and also every settlement: a decline uses no right, but a copy from before it could otherwise go on to confirm the same sale.
Ordinary edits don't, so they cost one sync and not two.

**Claim ids** are a run number and a count, so a claim touches no disk. That is safe because a run is not heard of until the witness names it.

**What it costs.** A backup from before any later open counts as a restore, even if nothing was sold since, and strands its rights.

**What it doesn't catch.** In the story above, the copy still uploads its outbox, with the sale that was never confirmed. If the same unit was sold
meanwhile, the servers raise an alarm, although only one customer was ever told yes. Telling such groups apart would take a witness that remembers how every run ended.
(Since [mostly fixed](../bugs/twice-2-copy-from-the-middle-of-a-sale.md).)

**A witness inside the backup.** By default the witness is in the device's directory, so a copy of the directory sold the same unit again, and that is what the
shortest example did. The witness now records its own file's inode number and time of creation, and by default a copy is not believed. That does not see a rolled-back
snapshot, and on a file system whose inode numbers change, such as FAT, it strands rights at each mount. A witness that the app places itself is not checked in this way.
(Since [changed](witness-marker.md): every witness is checked, also for being overwritten in place.)
