# reread-1: the steps that a seam log carries along multiplied with each crash

**How it showed.** By attacking [unread-1](unread-1-seam-log-pinned.md), in a test of the seam log alone, with tiny files and power cuts at random. Three steps waited for an absent member. Within ten starts, a start found 197 copies of them, all to be written with each rewrite.
None was lost.

**Cause.** A file stays until a checkpoint has its other steps, so several files can each have a copy of the steps that wait. A start kept every copy that it found, and each later rewrite wrote them all.

**Fix.** A start keeps one of each. They are then carried in the order of their lanes' names, which need not be that of their causes.
So the lane log now goes over the batches that it takes back until no more of them fit. It went over them once in a tick, and could then drop the rest as having no cause.

**Cost.** One more pass over those batches, in a tick in which some fit. No encoding changes.

**Test.** `steps_that_wait_outlast_any_power_cuts_and_do_not_multiply`. For the repeated pass, `batches_are_taken_back_although_each_is_found_before_its_cause`, which fails with a single one.
The voters' scenes passed once with the found batches reversed by hand.
