# disk-4: a till on a full disk gave up its rights, and sold them after a restart (partly fixed)

**How it showed.** By attacking the fix of [limits-14](limits-14-open-on-a-full-disk.md), on processes. A till on a full disk hears of a restore, uploads all its sales, and shows a new holder with no rights.
An operator who sees that may well release what is frozen. The till is then given room and opened again offline, and it confirms a sale from its old rights.

**Cause.** It had started over only in memory. We had reasoned that the next open comes to the same conclusion, but that takes a server.

**Fix.** Before it starts over in memory, it strikes its holder out in the witness, which takes no room. The next open therefore takes a new holder. It can tell that from a copy, and does not say `restored`.

**Cost.** One sync, while the device waits. No encoding changes: the top bit of the witness's count says so.

**What is left.** A disk that cannot even overwrite keeps no trace, so its next open is that of a till which never heard. The till could refuse to upload meanwhile, as it once did, but then its sales would be on no server and it would still sell its rights.
Its `sync` does not succeed until it has room, and [the runbook](../docs/runbook.md#restoring) goes by that.

**Tests.** In `full_disks::`, `rights_that_were_given_up_on_a_full_disk_stay_so_after_a_restart`. `rights_stay_given_up_where_nothing_can_be_overwritten` is the same test with the fix unable to write, and is expected to fail.
