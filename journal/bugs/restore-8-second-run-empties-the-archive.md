# restore-8: a second `archive` emptied the finished file

**Found by** the test pass on restores.

**How it showed.** Of two runs at once, one was paused. The other finished and removed the day. The first then cut the only copy to 19 bytes.

**Cause.** It had opened the draft, which the other run renamed. It then locked and truncated what was now the archive.

**Fix.** Every output goes through [one type](../decisions/one-way-to-write-a-file.md). A run holds a draft only if the name still leads to the file that it has locked, and a draft that was left is unlinked, never emptied.

**Test.** `a_run_that_was_paused_with_the_draft_open_does_not_hold_the_finished_file` and `a_draft_that_a_kill_left_as_a_second_name_goes_and_the_file_stays`, in `crates/output`.
