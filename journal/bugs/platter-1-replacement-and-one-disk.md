# platter-1: one replacement and one disk lose a site whose region comes back whole

**Who found it.** A model's test of servers' disks in several regions, on real processes.

**How it showed.** The logs were pruned past a silent region, one of its two far hosts was replaced, and every server said `repaired`. The other far host then lost its disk, and the returning hosts had nobody to copy from.

**Cause.** The floor had counted on two far copies. The removal counted neither, and the next far host made none while its log was short.

**Fix.** That of [class-2](class-2-removal-of-the-only-far-copy.md) and of [far-3](far-3-one-disk-takes-a-site.md). While the hosts are silent, a running far host leaves only once two others have the scope.

**Test.** The case `platter-1`, and the row `PruneAndRemove` of the scene `a_region_that_is_lost_in_mid_copy_can_be_given_up`.
