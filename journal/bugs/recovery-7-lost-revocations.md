# recovery-7: a force or a restore let a stolen device back in

**How it showed.** A device that was revoked on the old root's side, or after the backup, was in good standing afterwards. And a restore with an old copy of the directory widened a role that had been narrowed before the backup.

**Cause.** The forced placement won whole, the directory recorded no revocations, and any configuration's roles beat the backup's.

**Fix.** A forced root takes in the revocations, discards and editions of roles of every overruled placement that turns up. No decree replaces such a placement unread, so an order cannot outrun that.
Each device's revocations are counted, so one that a reinstatement has answered does not count again. Where both sides changed one role, the forced side's edition stays current, and the other is kept as an earlier one.

`cluster.toml` records revocations and discards. `force-seam` repeats those and the roles that no server has. `restore` goes by the latest of the backup, the old directory and the new configuration.

**What is left.** An order that is only on dead servers and in a lost directory. Nothing has it.

**Cost.** The formats of the placement and of a decree, and two optional lists in `cluster.toml`. An order waits for the steward's next tick while an overruled placement stands.

**Test.** The scene `what_the_old_voters_ruled_about_devices_outlasts_the_force`, with three fail points, and the process tests in `lost_rulings`.
