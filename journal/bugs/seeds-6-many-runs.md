# seeds-6: a device with over 1,024 runs showed an edit twice

**How it showed.** A restored copy with 1,025 runs in its outbox, all of which its original had delivered, showed a counter at 1,026.

**Cause.** A cut has marks only for the runs that the greeting named, but it may have the groups of the others too. The outbox laid those on top again.

**Fix.** A session whose greeting left runs out [only uploads](uncovered-8-barred-many-runs.md). Its last greeting names the remaining runs and the one before them, whose mark covers all the earlier ones. Only then do cuts begin. Open detached reads are told which groups that server has.

**Cost.** Such a device gets no cuts or rights until it has delivered all but its last 1,024 runs.

**Test.** `a_restored_copy_with_more_runs_than_a_greeting_names_counts_no_edit_twice`, in [the scenes](../../testing/sim/src/scenes/outboxes.rs). `a_detached_read_counts_no_run_twice_that_the_last_greeting_left_out`, in [the scripted tests](../../crates/device/tests/scripted/delivery.rs).
