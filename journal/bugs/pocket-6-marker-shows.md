# pocket-6: an erasure's blank note showed

**Found by** the test pass over the fixes of tills and disks.

**How it showed.** Watches announced a note, and one that came after an archive made a broken order.

**Cause.** Readers left out only its text.

**Fix.** They leave out the row.

**What is left.** Earlier releases show it as they do any erased note.

**Test.** The case `pocket-6`.
