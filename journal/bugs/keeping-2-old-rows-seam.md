# keeping-2: a seam that is restored from old rows is not heard by the other scopes

**How it showed.** A site's [set-aside rows](deletions-4-last-host.md) were backed up and restored. They had ten sales, and `stock` said that none was sold and all were frozen.
After `release-frozen` those units sold again.

**Cause.** A restored seam numbered its decisions on from its mark in its own scope. The other scopes had heard from it for longer, and skipped those numbers as repeats.
Among them was the decision that gives the root the site's sold units.

**Fix.** It goes on from its highest mark in any scope. In a backup of one cut that is its own.

**Cost.** None.

**Test.** `a_seam_that_is_restored_from_old_rows_is_still_heard_by_the_other_scopes`, on processes.
