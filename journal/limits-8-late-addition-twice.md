# limits-8: after a restore, a fetch of another scope counted the device's own addition twice (partly fixed)

**How it showed.** It was [left open](own-edits-in-detached-reads.md) with no test. A device with an addition in its outbox hears of a restore, and fetches that counter, which is not in its home. The page has the addition, and says that it has nothing of that run. So the device would add it again. The page was shown in a test, and the rest by reading.

**Cause.** A late group moves no mark, and only its home noted the last late group of each run.

**Fix.** Every scope that it edits notes that.

**Cost.** One more mark for each late run and scope, so the format changes.

**What is left.** One number cannot say which late groups a scope has. If the device is then restored too, from a copy with earlier groups that the cluster lost, a page claims those as well. That copy's fetches lack those edits until it has uploaded them.
This was so in its home before, and is now so in any scope. It takes two restores, where the double count took one. [recovery-8](recovery-8-lost-cut.md) notes the reverse, for a second copy that has not started over.
Cuts are exact, since a greeting lists the late groups. A read at another server would have to carry that list, which was not built.

**Tests.** In `crates/sync/src/cuts/reads.rs`, `a_page_of_another_scope_says_that_it_has_a_late_group`. `a_page_claims_no_late_group_that_was_skipped` is expected to fail.
