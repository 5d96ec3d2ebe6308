# keys-5: a restore dropped the orders that were waiting to be repeated

**How it showed.** A force of the root lost a revocation and a change of role, and its command ended before it repeated them. The operator then restored. The thief was in good standing in the new cluster, and the role was wide.
The same happened if the backup was of a cluster that had lost those orders to a rollback, and had a later version than the directory.

**Cause.** `restore` did not read the `lost-orders.toml` of [ops-8](ops-8-interrupted-force.md), and took a backup with a later version for the last word.

**Fix.** It adds the orders of that file, or those of `cluster.toml` that the backup [has lost](keys-4-lost-orders-outrun.md).

**Cost.** None.

**Tests.** In `lost_rulings::`, `a_restore_keeps_the_orders_that_an_interrupted_force_had_yet_to_repeat` and `a_restore_keeps_orders_that_a_rollback_had_lost_before_the_backup`.
