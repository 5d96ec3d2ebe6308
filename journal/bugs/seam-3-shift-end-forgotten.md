# seam-3: a restart forgot the end of a shift

**Found by** the test pass on stock.

**How it showed.** After `hand_back` and a restart, `sync` succeeded while a paused seam still had a claim. The seat was then granted to a till that had been put away.

**Cause.** The cancellation of the shift's claims was only in memory, and was also dropped if the device was barred.

**Fix.** It is recorded with the shift's end, until every seam has answered. A run that finds the record cancels again. A bar only suspends it.

**Tests.** Its case in `testing/cases/test_stock.py`, and `the_end_of_a_shift_goes_on_after_a_restart` in `own_units.rs` of the scripted device tests.
