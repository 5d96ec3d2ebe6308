# keys-4: a lost revocation went unnoticed once the cluster had changed as often again

**How it showed.** A device was revoked, and every disk was rolled back. Another copy of the cluster's directory then made five changes, as the cluster does by itself when it replaces silent hosts.
The next command from the first directory, even `show` or `backup`, overwrote `cluster.toml`. The thief was in good standing, a narrowed role was wide again, and nothing said so.

**Cause.** [ops-1](ops-1-rollback-locks-operator-out.md) noticed a loss only by the placement's version.

**Fix.** It also goes by what the file says. A cluster never forgets a ruling, an edition or a shut-out, so one that it lacks was lost. No command overwrites such a file until its orders are noted for repeating, and `show` says that they wait.
That also covers a force of the root from another copy of the directory.

**Cost.** A lost edition is not repeated over one with a later name. A reinstatement from before the lost revocation hid it, which was [orders-2](orders-2-revoked-again.md).

**Test.** `lost_rulings::orders_that_a_rollback_loses_are_repeated_although_the_cluster_has_changed_more_since`.
