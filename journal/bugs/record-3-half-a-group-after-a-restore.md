# record-3: after a restore, a device showed half of another's group

**Found by** the test pass on clients' records.

**How it showed.** The office had removed a desk's row and written a note, in one group. The desk showed the note beside the row.

**Cause.** A view lays the outbox over the cut, as if nobody could have replaced those writes. That is false of groups that went back into the outbox.

**Fix.** A host sends a device no cut until it has merged all that device's late groups. That holds after the operator's flag too, and after lost history unless the device makes a detached read. The device keeps its old view meanwhile.

**Tests.** The scene `a_till_that_returns_after_the_flag_gets_no_cut_without_its_own_edits`, and the case `record-3`.
