# twice-2: a copy from the middle of a sale brought back what a power cut had undone (partly fixed)

**How it showed.** It was first listed as limits-12. By reading [the witness's story](device-witness.md), and then on real files. A backup takes a sale that is written and not yet synced. A power cut undoes it, and the till sells that seat to somebody else.
The backup is restored, and uploads the first sale too.

**Cause.** An open took in every record of the journal, saved or not.

**Fix.** The witness file names the journal's latest history. Any other journal, or one with no witness to believe, is opened without its unsaved records. Nobody had been told of those when the backup was taken.
Each is a whole batch, so a sale's memos go with it. And the journal is synced before it is filed, so that a copy of the database has nothing that a power cut can take from the original.

**Cost.** Eight more bytes in the witness's sector, written at each open with no sync. A flush of the database may sync the journal first.
A copy no longer has a sale that was saved only after the copy was taken, unless its witness is there and the device was never opened since. Such a sale is lost if it had not been uploaded, as are all that came after it.

**What is left.** A device dies after a sale's sync and before its witness moves, and is copied. It is then put back to an *earlier* backup, which passes for a restart and sells the unit, and after that to the later copy.
That uploads both sales, and raises `DoubleSpend`. Only one customer was told yes. Two ways were weighed, and neither was built. Dropping all that is beyond the witness would take saved edits that use no right with it.
Dropping just that group from the outbox would leave its memos, so that a retry is told that it was sold. A salvage of a damaged copy also keeps every record that it can read, and a `Storage` of your own has no such check.

**Tests.** `a_copy_from_the_middle_of_a_sale_that_a_power_cut_undid_does_not_bring_it_back` in `crates/device/tests/on_disk.rs`. No test shows the sync before a flush.
`a_copy_does_not_bring_back_an_unconfirmed_sale_that_an_earlier_restore_undid` in `crates/device/tests/scripted/restore.rs` is expected to fail. So is `a_copy_uploads_no_sale_that_a_power_cut_undid_before_it_was_confirmed`, whose storage is in memory.
