# orders-2: a lost revocation went unnoticed if its device had been reinstated before

**How it showed.** A till was revoked, found and reinstated, and later stolen and revoked again. Every disk was rolled back to between those, and the cluster then made as many changes as it had lost. The next command left the thief in good standing, and said nothing.

**Cause.** [keys-4](keys-4-lost-orders-outrun.md) took any reinstatement in a later placement for an answer to the revocation in `cluster.toml`.

**Fix.** The cluster already counts each device's revocations. The file now has that count, if it is over one, and a reinstatement answers it only if the cluster has counted as many.

**Cost.** A table `revocations` in `cluster.toml`. A stale copy of the directory can revoke a reinstated device again, and says so, if the cluster has lost two revocations of it and been given only one again.

**Test.** `lost_rulings::a_lost_revocation_is_repeated_although_its_device_had_been_reinstated_before`.
