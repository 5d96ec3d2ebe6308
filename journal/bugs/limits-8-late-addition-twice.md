# limits-8: after a restore, a fetch of another scope counted the device's own addition twice

**How it showed.** It was [left open](../decisions/own-edits-in-detached-reads.md) with no test. A device with an addition in its outbox hears of a restore, and fetches that counter, which is not in its home. The page has the addition, and says that it has nothing of that run. So the device would add it again. The page was shown in a test, and the rest by reading.

**Cause.** A late group moves no mark, and only its home noted the last late group of each run.

**Fix.** Every scope that it edits notes that.

**Cost.** One more mark for each late run and scope, so the format changes.

**Skipped groups.** One number cannot say which late groups a scope has. If the device was then restored too, from a copy with earlier groups that the cluster had lost, a page claimed those as well, and that copy's fetches lacked its own edits.
Now a read carries, for each run, the groups that its device may hold and its home has not merged in order. The host looks each one up, as far as the run's last late group, and the page lists those that it has.

We had thought that cuts were exact. But a cut had the rows of a late group that it could give no mark for, since an earlier one was missing, and the view added it again. Such a cut now waits until the device has uploaded the earlier one.

**Their cost.** A page and a read between servers have more fields, so the format changes. A page may take 8,192 lookups, which are metered. With more groups in doubt, the read is `Unavailable` until the device has uploaded enough.
An older copy gets no cut, and so no right and no page, until it has uploaded the groups that the other copy skipped. If a server refuses one of those, that lasts for as long as the refusal.

**Every copy.** That left a copy that had not started over, since it did not say which groups it holds, and a salvaged one, which uploads no stand-in before it knows its marks.

- A greeting now says where each of the other runs ends. Cuts wait for those runs too, and pages go no further than that end.
- A repeat raises no mark if a stand-in has taken the group's place. So a run that has ended is marked once all of it is merged, or its cuts could wait for ever.
- A salvaged device whose cut must wait is sent the marks alone.

The format changes: a number for each earlier run in a greeting, and one more message. A server makes two more lookups for each run at a greeting. Such a copy gets no cut until it has uploaded, which for a salvaged one takes all hosts of its home.

**Tests.** In `crates/sync/src/cuts/reads.rs`, `a_page_of_another_scope_says_that_it_has_a_late_group`, `a_page_claims_no_late_group_that_was_skipped` and `a_read_has_no_answer_while_too_many_of_its_devices_late_groups_are_in_doubt`.
On the device, `a_late_group_shows_once_on_every_page_and_so_does_one_that_it_skipped`. On processes, in `delivery::`, `a_page_of_any_scope_tells_an_older_copy_just_which_of_its_groups_came_late`,
`no_cut_has_a_late_group_that_its_device_is_not_given_a_mark_for` and `a_salvaged_copy_gets_its_marks_before_it_has_uploaded_a_skipped_group_and_a_cut_afterwards`, which had asked for the cut first, and so for this bug.
`no_cut_has_an_unmarked_late_group_of_a_copy_that_has_not_started_over` and `a_page_claims_no_skipped_group_of_a_copy_that_has_not_started_over_however_far_behind_it_is` were the expected failures.
The copy in the first test on processes now uploads its skipped group after it has asked for the page, which follows a cut.
