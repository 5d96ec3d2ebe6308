# device-9: a fetch counted the device's own addition twice

**How it showed.** A counter that was only ever 100 was fetched as 200, when the device reconnected during the read.

**Cause.** A page has marks only for the runs that the greeting named. A run that had left the outbox was not named again, and no mark was taken for "not included".

**Fix.** At each greeting, open reads are told which of their groups have left the outbox. Every later page has those.

**Cost.** None.

**Test.** `an_earlier_runs_edit_shows_once_if_the_device_reconnects_during_the_read` in `crates/device/tests/scripted/detached.rs`.
