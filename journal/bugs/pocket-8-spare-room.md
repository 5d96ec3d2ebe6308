# pocket-8: a gate with under 2 MiB free got no list, although that would fit

**Found by** the test pass over the fixes of tills and disks.

**How it showed.** `watch_gate` had no answer, and `sync` failed.

**Cause.** The fix of handheld-6 kept 2 MiB for the device's own edits and deletions, however few rows it had to delete.

**Fix.** It keeps 512 KiB and the size of its database, up to those 2 MiB.

**What is left.** A device with a larger database still takes no large list into its last 2 MiB. It needs those to unwatch.

**Tests.** The case `pocket-8`. Three more of that name check that such a device can still unwatch what does not fit.
