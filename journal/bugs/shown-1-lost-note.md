# shown-1: with its note damaged too, a device dropped its last saved edit in silence

**How it showed.** It was what [device-4](device-4-silent-loss.md) left. With `device.saved` damaged, emptied or deleted, and the last record damaged, the device opened with no error and without that edit.

**Cause.** A note that could not be read counted as one that says nothing, so the record passed for a torn one.

**Fix.** The note is written before a new device's first record, and a power cut cannot tear it. So a journal with no readable note is damage, and a salvage takes over. The file has the note twice, in two pages, so that one flipped bit or lost page costs nothing.

**Cost.** `device.saved` has a new layout, and each sync writes two pages of it. A device that loses the whole file needs a salvage, and so gives up its rights, even if its journal is intact.

**Tests.** `damage_to_the_last_record_and_to_the_note_is_never_a_silent_loss` and `a_kill_before_the_first_sync_is_no_damage`, in `crates/device-store/src/tests.rs`.
