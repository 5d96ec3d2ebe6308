# restoring-1: a forced seam's recall hid that a right was retired

**How it showed.** In the simulator's Usurping theme, units stayed out for good on a loan that had no right.

**Cause.** The old voters took a right's units back and retired it, while the forced seam's recall of it was under way. The audit took that pending revision for the right itself, although a revision cannot bring a retired right back.

**Fix.** `Draft::is_retired` passes over pending revisions.

**Cost.** None.

**Test.** `slice_tests::a_loan_that_a_forced_site_is_recalling_ends_when_its_old_voters_retire_the_right` in `escrow`.
