# recovery-9: one lost disk parted a forced root for good

**How it showed.** The root was forced on three of five servers. One of the three then lost its disk, and came up beside the old voters. Both sides pruned, and after the healing none of the old side's 400 edits arrived.

**Cause.** A server that had forgotten whom it backed counted for a majority at once.

**Fix.** After a start, a server's checkpoint counts for no majority until half of the members, rounded up and not counting itself, have reported the same cluster map as its own, and its checkpoint has
that map's root. (We first asked for its members too. Those may be in no cut, and a force was then never ratified: the fail point `lost-members-block-ratification`.) One of those was in any majority that it was ever part of. A vouch stands in for their answers, and so does a force of the root, for the starts that were present at it.

**What is left.** A force is the operator's word that the missing members are stopped. If it is given on a side that has its majority only by an emptied disk, while the others run and prune, the sides part.
No rule can refuse that and still allow the same force when the others are dead, since the servers see the same in both. The runbook forbids it, as before.

**Cost.** Availability: with a bare majority of an odd number of members left, a restart stops pruning and changes of members until a vouch. `cluster show` and the refused order both name it. Sales go on.
A flag more in checkpoints and in reports. The simulator's operator gives that vouch, but only when a member is dead.

**Test.** The scene `the_sides_merge_if_a_server_that_backed_the_force_loses_its_disk_and_joins_the_old_voters`, with the fail point `forgetful-member-counts`, and `a_member_that_hears_too_few_others_counts_again_once_it_is_vouched_for`.
