# platter-3: replacing a host during an outage ends the site's far receipts

**Who found it.** A model's test of servers' disks in several regions, on real processes.

**How it showed.** While a region was down, `replace` of one of its servers made the far host a host. The command never ended, and a till that had seen the region's last moments got no more receipts.

**Cause.** The hosts then spanned two regions, so the site had no far host. Nor could the new host serve that till, or take over the seam.

**Fix.** The steward leaves a scope that has far hosts where it is while all its hosts are silent. The order goes on at their return, or ends with the region's give-up. `show` says what it waits for.

**Cost.** Three dead hosts in a region that lives on cannot be drained until [their seam is forced](ridge-1-forced-site-stayed-on-dead-hosts.md), or one is started with an empty disk.

**Test.** The case `platter-3`, and the scene `a_drain_and_a_move_wait_while_far_hosts_stand_in`, with the fail point `silent-site-is-moved`.
