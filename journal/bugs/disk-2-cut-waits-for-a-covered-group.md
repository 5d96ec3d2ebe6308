# disk-2: a salvaged till could wait for ever for its first cut

**How it showed.** By attacking the fix of [limits-8](limits-8-late-addition-twice.md), with a hand-made device against real servers. A restore loses a run's first groups, the till uploads the later ones, and it trades on in a new run.
Damage then takes its record of which runs are late, so a salvage stands in for the groups that the restore lost. Its server held back every cut until it had those stand-ins.
But the marks that it sent instead had one for the new run, which tells a device to skip all before. So the till got no rows and no rights again.

**Cause.** A device takes a mark to cover the runs before its own. The server did not.

**Fix.** A cut [waits for no run](../../crates/sync/src/cuts/late.rs) before one that has a mark. That cut takes those groups out of the outbox, so none is shown twice.

**Cost.** None.

**Test.** `delivery::a_salvaged_device_gets_a_cut_if_a_later_runs_mark_covers_its_skipped_group`.
