# again-3: a forced root could still take a server that had been shut out for a peer

**How it showed.** By attacking [trust-7](trust-7-force-loses-shut-out.md), in two ways.

- Two voters agreed a shut-out as they were cut off, and the root was forced from a directory that had not heard. When they came back, the cluster distrusted that server's certificates, and went on taking it for a peer.
- The force lost the removal too, which takes a majority that was made up with empty disks. `force-seam` failed, and the server stayed a member.

**Cause.** Of an overruled shut-out, only the distrust was taken in. And the command repeated no removal.

**Fix.** The steward shuts out any removed server whose key is distrusted, once it has no seam to hand over. `force-seam` repeats a lost removal before the shut-out.
[turns-3](turns-3-force-loses-a-drain.md) has the case in which the drain is lost as well.

A restore that loses the removal does no such harm: that id gets a new key, and the old one is refused.

**Cost.** None.

**Tests.** The scene `a_shut_out_that_only_the_old_voters_had_outlasts_the_force`, with the fail point `overruled-shut-out-is-lost`. In `removed_servers::`, `a_forced_root_that_has_lost_the_removal_too_gets_both_again`,
and `a_restore_that_has_lost_a_removal_does_not_let_the_old_key_back_in`, which needed no fix.
