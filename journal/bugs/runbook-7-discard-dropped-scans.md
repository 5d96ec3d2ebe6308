# runbook-7: `discard` gave up a gate's scans with no flag

**Found by.** The test pass on the runbook.

**How it showed.** A revoked gate had a received scan in quarantine. A plain `discard` dropped it, and another gate admitted the ticket again.

**Cause.** A role that could only scan was excused from the flag, as if a scan were no loss.

**Fix.** Any group in quarantine needs the flag. With the flag, `discard` also goes ahead when an erasure has removed the contents of those groups, which used to block it for good.

**Test.** `unsafe_commands::a_discard_needs_its_flag_for_a_gates_scans_and_takes_it_for_groups_that_cannot_be_read`.
