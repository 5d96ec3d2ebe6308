# pocket-8: a gate with under 2 MiB free gets no list, although that would fit (open)

**Found by** the test pass over the fixes of tills and disks.

**How it showed.** `watch_gate` had no answer, and `sync` failed.

**Cause.** The fix of handheld-6 keeps 2 MiB for the device's own edits and deletions, from any batch of 8 KiB.

**What is left.** That fix stays, since a disk that is full for good is worse. Nothing else was tried.

**Test.** The case `pocket-8`, which is expected to fail.
