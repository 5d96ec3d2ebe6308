# ops-14: a true vouch was refused for a copy that had been repaired

**How it showed.** A server was rolled back, was repaired, and restarted while a voter was dead. `vouch` asked for its flag, and seams stood still. One run in four of a randomised check of faults met this.

**Cause.** A copied file of the seams' log keeps its telltale times until it is deleted, and every start judged them again.

**Fix.** Only a change since the last repair counts.

**Test.** `unsafe_commands::a_vouch_needs_no_flag_for_a_copy_that_has_been_repaired_since`.
