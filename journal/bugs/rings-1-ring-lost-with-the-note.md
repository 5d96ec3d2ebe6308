# rings-1: a ring that was lost together with the note dropped saved edits in silence

**How it showed.** By reading which cases the rings' test of damage leaves out, and then on real files. A device is killed in its second turn or later. Its current ring is emptied or deleted, and so is `device.saved`.
It opened with no error, and without that turn's edits. That is [shown-1](shown-1-lost-note.md) again. No release had it.

**Cause.** Only the note said that a ring must exist. Without it, the files passed for a backup of the database alone, although the other ring was there.

**Fix.** A ring with a turn of the database's history also proves that the other was made. So an open that completes a backup from the witness now makes both rings.

**What is left.** In a run's first turn the other ring proves nothing. But the run's own first record is then lost too, so the open says `restored`.

**Tests.** The last two in `crates/device-store/src/power_tests.rs`.
