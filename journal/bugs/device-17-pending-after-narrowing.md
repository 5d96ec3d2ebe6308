# device-17: a pending sale never settled after its role was narrowed

**How it showed.** The role lost `write` on the pending row's key. The sale was neither confirmed nor declined, and the device could never move.

**Cause.** The library checked the settlement, with its own row, against the role's current edition. Servers would have taken it.

**Fix.** A pending sale's record keeps the edition that it was saved under, and its settlement may use any from that one on. A sale cannot be left pending under a key that the role may only create: that fails at once.

**Cost.** The record's format changes.

**Test.** `a_pending_sale_is_settled_under_the_role_that_it_was_saved_under` and `no_sale_is_left_pending_under_a_key_that_cannot_be_written_again`, in [the scripted tests](../../crates/device/tests/scripted/delivery.rs).
