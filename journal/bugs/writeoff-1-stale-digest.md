# writeoff-1: a server that restarted after a large removal took its own rows for damaged

**How it showed.** In the simulator, changed for this once so that every row of two versions spilled and every removal was [put off](cuts-11-dearest-removal.md). In 21 of 150 seeds a server stopped, with "does not add up to its digest".
Unchanged, it takes a removal of over 4,096 versions, and a checkpoint before anything else is written to that scope. All its hosts can be in that state at once.

**Cause.** A step stored a scope's digest only with a mark. One that only deleted doomed versions had none, so the rows on the disk moved on and the digest there did not.

**Fix.** Such a step stores it too. With the same change to the simulator, those 150 seeds then passed, and so did 600 others.

**Cost.** One small write in each such step.

**Test.** `a_scope_adds_up_to_its_digest_after_a_restart_at_any_step_of_a_deletion`, in the store. The simulator as it stands has no row that is crowded enough.
