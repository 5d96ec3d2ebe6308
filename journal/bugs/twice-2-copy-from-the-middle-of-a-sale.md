# twice-2: a copy from the middle of a sale brought back what a power cut had undone

**How it showed.** It was first listed as limits-12. By reading [the witness's story](../decisions/device-witness.md), and then on real files. A backup takes a sale that is written and not yet synced. A power cut undoes it, and the till sells that seat to somebody else.
The backup is restored, and uploads the first sale too.

**Cause.** An open took in every record of the journal, saved or not.

**Fix.** The witness file names the journal's latest history. Any other journal, or one with no witness to believe, is opened without its unsaved records. Nobody had been told of those when the backup was taken.
Each is a whole batch, so a sale's memos go with it. And the journal is synced before it is filed, so that a copy of the database has nothing that a power cut can take from the original.

**Cost.** Eight more bytes in the witness's sector, written at each open with no sync. A flush of the database may sync the journal first.
A copy no longer has a sale that was saved only after the copy was taken, unless its witness is there and the device was never opened since. Such a sale is lost if it had not been uploaded, as are all that came after it.

**A second way.** A device dies after a sale's sync and before its witness moves, and is copied. It is then put back to an *earlier* backup, which passes for a restart and sells the unit, and after that to the later copy.
The journal's note called that sale saved, so the copy kept it. The note was written before the witness, and it covered whatever the sync had found in the journal, also a sale that came after the sync's witness was chosen.
Now the note is written last, and covers only what had been written when the sync was asked for. A salvage also kept every record that it could read. Now it asks the witness too, and leaves out a copy's unsaved records, unless the note is lost.

That costs no further sync. But while the witness cannot be written the note stands still, so [no cut is shown meanwhile](opened-1-cut-shown-while-the-witness-fails.md).

**A third way.** The database does not say which of its records were saved. So a copy still had a sale that was *filed* and never witnessed: by a flush just before a crash, by an open that crashed too, by a salvage, or by a close while the witness failed.
Now no sale is filed until the witness covers it.

- A flush waits until its last sale is saved, and the journal goes on in its other file meanwhile.
- A close files just the saved records, so `device.db` alone is still a backup.
- An open that finds an unsaved sale first brings the witness up to it, as one on a full disk does.
- A salvage files nothing in the damaged files. Before it installs new ones, it leaves a witness that vouches for no backup.

That costs one more sync at an open after a kill in a sale. And while no sync succeeds the journal has no bound, though the unsaved groups are in memory anyway.

**What is left.** A `Storage` of your own has no such check at all. Two ways were weighed:

- The witness lists how far each run came, and each unwitnessed group has a record that undoes it, memos and all. But a sector holds only some 25 runs. And if the witness was rolled back with a snapshot,
  a later backup would drop a *confirmed* sale in silence, where it now uploads it.
- Each such record is deleted once its group is witnessed, and a copy undoes those that are left. Unless every sale waited for one more sync, a power cut could bring a record back, and a copy would then drop a confirmed sale.

The second was built, with that further sync, in the commit "Try having a copy of an app's own storage undo the sales that were not confirmed". A new method of `Storage` turned it off for the device's own files. **It worked.**
Both expected failures passed, and so did 500 random runs of power cuts, full disks and restores, which fail without it. With it turned on for the simulator's devices, 200 seeds passed. With it on for every scripted test, five failed, which all expect a sale to be saved by one sync.

It was taken out as too risky for the time left. It adds a stored record for each sale, a public method, and a second way to save a sale that nothing we ship uses, and a mistake there would drop a confirmed sale.
Nor did it close the bug. A copy that is *salvaged* still uploaded the undone sale: a salvage cannot go by those records, since damaged files may yield deleted ones.

**Tests.** In `crates/device/tests/on_disk.rs`, `a_copy_from_the_middle_of_a_sale_that_a_power_cut_undid_does_not_bring_it_back` and `a_copy_has_no_sale_that_only_an_earlier_groups_sync_took_to_the_disk`.
In the device's store, `a_copy_has_no_sale_that_was_synced_and_never_witnessed` and `a_salvage_leaves_out_an_unsaved_sale_only_if_its_files_are_a_copy`. No test shows the sync before a flush.
For the third way, `a_copy_has_no_sale_that_was_filed_and_never_witnessed`, which was an expected failure, and the three after it. `no_two_copies_of_a_device_show_two_sales_of_one_unit` kills, closes and restores real files at random.
Two in `crates/device/tests/scripted/restore.rs`, whose storage is in memory, are expected to fail:
`a_copy_does_not_bring_back_an_unconfirmed_sale_that_an_earlier_restore_undid` and `a_copy_uploads_no_sale_that_a_power_cut_undid_before_it_was_confirmed`.

## The ending

An app can no longer be led to bring a `Storage` of its own. `Device` never took one, and `Replica` and `Storage` are now hidden from the documented API: they are exported only for the simulator and the fuzzers.
The two expected failures tested the scripted tests' storage in memory, and are deleted. The same two stories pass on real files, in the tests above.
