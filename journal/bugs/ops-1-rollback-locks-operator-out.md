# ops-1: after every disk was rolled back, the cluster took no order again

**How it showed.** A device was revoked, and all servers were then put back to earlier snapshots. They served, with a leader, and so did the thief. `revoke`, and every other order, failed with "no server that has scope tour is serving". `force-seam` had nothing to force.

**Cause.** Only a [rescue](recovery-11-force-locked-out.md) settles for a server that knows less than the operator's directory, and only a force brought the two level again.

**Fix.** After five seconds any command settles for a server that sees the root's leader, and a majority of the members with one placement. No later one can then be in force. The command repeats the lost orders that a force would, and rewrites `cluster.toml`.

**Cost.** Five seconds, once. The loss was noticed only by the placement's version, which left [keys-4](keys-4-lost-orders-outrun.md).

**Test.** `procedures::a_cluster_whose_disks_were_all_rolled_back_takes_orders_and_gets_its_revocations_again`.
