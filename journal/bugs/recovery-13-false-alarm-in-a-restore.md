# recovery-13: restoring a keeper that was ever forced raised false double spends

**How it showed.** Every sale from a slice was listed as out twice, and the runbook then says to refund one of two orders.

**Cause.** A restore moves the sites' loans to the keeper, and then reads the item. If a forced seam wrote that, it is audited, and the audit counted both the loans and the slices that they came from.

**Fix.** The audit leaves slices out during a restore, which is about to end them, and it gathers and recalls nothing.

**Cost.** None.

**Tests.** `forced_tests::restoring_a_keeper_that_was_forced_finds_no_unit_out_twice` in `escrow`. The simulator's new theme, Afterlife, changes, forces and restores a restored cluster.
