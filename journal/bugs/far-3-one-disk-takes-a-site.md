# far-3: after a region's loss, one disk takes a site and its parked sales

**Who found it.** A model's test of regions, on real processes.

**How it showed.** A region was lost, a till parked a sale, and the far host lost its disk. `give-up-region` and `backup` then failed for good.

**Cause.** A parked group was on two disks, but its scope on one. The second far host copied the scope only once its log was half full.

**Fix.** Both far hosts are always among the scope's [keepers](../decisions/keepers.md). Both mend their rows, and a restore gives both the scope.

**Cost.** A fifth copy, which that entry counts.

**Test.** The case `far-3`, and the scene `a_region_that_is_lost_in_mid_copy_can_be_given_up`, with the fail point `second-far-host-keeps-nothing`.
