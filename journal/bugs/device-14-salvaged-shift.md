# device-14: a salvaged till could keep no right

**How it showed.** After a salvage, a till that had ever ended a shift handed back every right at once, and so sold nothing offline.

**Cause.** A salvage numbers claims from the start again, but kept the number at which the last shift had ended. Every new right looked like an ended shift's.

**Fix.** It drops that record too.

**Cost.** None.

**Test.** `a_till_that_has_ended_shifts_keeps_rights_after_a_salvage` in `crates/testkit/tests/kit/opening.rs`.
