# class-2: `remove-server` lets go of the only copy outside a silent region

**Who found it.** A model's search for further instances of far-7's mistake, on real processes.

**How it showed.** While a region was down, `remove-server` of its far host succeeded at once. The region could then not be given up, and a parked sale was in no copy of its scope.

**Cause.** A server's duties were its scopes as host or voter. A far copy was none.

**Fix.** A far copy is a duty until its successors have the scope. A drain makes them [keepers](../decisions/keepers.md), and `remove-server` drains a server that has only far copies.

**Cost.** Removing a far host takes as long as a copy.

**Test.** The case `class-2`, and the scene `a_region_that_is_lost_in_mid_copy_can_be_given_up`, with the fail point `far-copy-is-no-duty`.
