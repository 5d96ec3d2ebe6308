# far-5: a site that had just left a region was left out of its roll call

**Found by** a model's test of regions.

**How it showed.** A site was moved out of a failing region, whose uplink had a backlog. The region died. `give-up-region` waited for nobody, and another site was shown a refund without its sale.

**Cause.** The loss named the scopes that the region hosted by the survivors' map, which was ahead of the region's batches.

**Fix.** From format 37 each server records the scopes that it acts for. A home is on the roll if the map or a lost server's last row names it. For a server with no row, every scope that has ever moved is. The steward makes no server a host before the root has its row, or a site could move in and out again behind one backlog. See [the decision](../decisions/doubt-is-on-the-roll.md).

**Tests.** The case `far-5`. `a_site_whose_lost_host_was_replaced_is_waited_for` and `no_site_passes_through_a_region_unrecorded`, each with a fail point.
