# together-1: a thief cancelled other devices' future writes

**How it showed.** In a restored cluster, a thief removed versions that an honest device had yet to write, and was revoked. The honest group later got its receipt, and one of its keys was on no server.

**Cause.** Replacing a version that had not arrived left a note, and any version with a note was dropped when it came. Another run's next dots are easy to guess.

**Fix.** At first, a note dropped only a late write, in a restored cluster, unless its device was revoked. Now a version's name [cannot be guessed](lostcut-1-unchecked-versions.md), so no note is left against a write that is yet to be made.
Notes go one at a time, so they are never swept up in one dear turn.

**Cost.** The format changes. A note of about 20 bytes stays until its version comes, and a guess is charged to its device as before.

**Tests.** `no_device_cancels_anothers_future_write_after_a_restore` and `a_revoked_devices_notes_cancel_no_late_write`, on real processes, and `an_early_removal_neither_cancels_a_write_that_is_on_time_nor_makes_hosts_differ` in the store.
