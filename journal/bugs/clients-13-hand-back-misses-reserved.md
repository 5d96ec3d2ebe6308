# clients-13: `hand_back` of an item missed a reserved seat

**Found by** the test pass on clients.

**How it showed.** A held seat was reserved while its item was handed back. After the cancel the till held it firmly again.

**Cause.** Only the end of a whole shift marked rights as no longer to be kept.

**Fix.** Handing an item back disowns its rights. The keys of those that have reserved units are saved, so that this outlives a restart.

**Tests.** Its case in `testing/cases/test_stock.py`, and `a_unit_that_was_reserved_when_its_item_was_handed_back_follows_once_it_is_free` in `own_units.rs` of the scripted device tests.
