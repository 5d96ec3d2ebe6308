# device-4: a saved edit was dropped in silence

**How it showed.** The last synced record was damaged, and the power was cut. The device opened with no error, and without the edit.

**Cause.** Only the note in `device.saved` tells damage to the last record from a torn write, and it was never synced.

**Fix.** The note is synced before anybody is told. The damage is then an error, and a salvage takes over.

The first form of this made a failed write of the note stop the device, so a disk that filled between an edit and its sync stopped a till until it was opened again.
The check from outside found that in 3 of 20 runs. The note is written whole, as the witness is, so both are now tried again.

With the note and the last record *both* damaged, the record still passed for a torn one: see [shown-1](shown-1-lost-note.md).

**Cost.** Every edit takes two syncs where it took one. See [device-7](device-7-torn-witness.md).

**Test.** `nothing_is_saved_until_the_note_that_says_so_is_synced` in `crates/device-store/src/tests.rs`.
