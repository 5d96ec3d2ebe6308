# together-1: a thief cancelled other devices' future writes

**How it showed.** In a restored cluster, a thief removed versions that an honest device had yet to write, and was revoked. The honest group later got its receipt, and one of its keys was on no server.

**Cause.** Replacing a version that had not arrived left a note, and any version with a note was dropped when it came. Another run's next dots are easy to guess.

**Fix.** A note drops only a *late* write, and only in a restored cluster, since only such a write can honestly come after its replacement. A late group with a note from a revoked device yields to no note: the server that takes it says so.
Before its revocation, a thief could remove that row anyway. Notes are now marks, so they are never swept up in one dear turn. In a cluster that was never restored there are no notes, also for the late groups of a lost cut.

**Cost.** The format changes. A note stays for good, at about 30 bytes, and is charged to its device as before. A server cannot see the notes in a scope that it does not host, so there a revoked device's note still counts: see [lostcut-1](lostcut-1-unchecked-versions.md).

**Tests.** `no_device_cancels_anothers_future_write_after_a_restore` and `a_revoked_devices_notes_cancel_no_late_write`, on real processes, and `an_early_removal_neither_cancels_a_write_that_is_on_time_nor_makes_hosts_differ` in the store.
