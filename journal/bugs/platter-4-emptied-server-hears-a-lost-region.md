# platter-4: an emptied server took batches from servers that were shut out

**Found by** a model's test of lost disks.

**How it showed.** A region was given up, and a lost `add_stock` was repeated. The region's servers started again, and a member with an empty disk pulled their last batches. Every member took those from it, and 20 units of 15 were sold.

**Cause.** Only the sender was checked, by the receiver's own cluster map, which knew of no give-up.

**Fix.** After a start on an empty disk, the log listens to another region only once a member outside that region has shown that it knows no later placement (`log/src/admission.rs`).

**Why not most members.** An emptied host of a site with no uplink could then not rejoin, nor one of three servers beside a dead one.

**A wrong guess.** The rule first held after every start, to cover old disks too. A scene in `chains.rs` then failed: two survivors in different regions could not work together after a restart. To such a server that looks just like a lost region that runs again.

**What is left.** A disk that is put back to before the give-up believes its own map. Two members that have both forgotten the give-up, and reach only each other and the lost region, take each other's word. So does an emptied server take that of a single server which was shut out by itself.

**Tests.** The case `platter-4`, and `an_emptied_server_takes_no_batch_from_a_region_that_was_given_up` with its fail point.
