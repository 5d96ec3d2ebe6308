# pocket-3: a gateway's erasure destroyed a slow desk's later note

**Found by** the test pass over the fixes of tills and disks.

**How it showed.** The desk had read the erased order.

**Cause.** The shipped `gateway` role writes no notes, so it left none with its date.

**Fix.** A role that may erase a sale may create that one blank note.

**Test.** The case `pocket-3`.
