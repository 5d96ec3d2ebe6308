# unread-3: a garbled tail made a latecomer count as a lost disk

**How it showed.** By reading, and then in the simulator. A voter had missed a handover, and power cuts then garbled unsynced tails of its seam log. Another voter was wiped. The seam waited for a force, although only one disk had lost anything.

**Cause.** A voter with no memory of an epoch is a [latecomer](seeds-7-voters-wait.md) if its log has seen the start that the charter names. A start erased that list for any gap in the synced part of the log, since the gap may have held a whole memory.
But a garbled tail lies in the synced part once a later start has synced. It is the mistake of [unfounded-1](unfounded-1-garbled-tails-add-up.md), in another place.

**Fix.** Only a gap in or after the file of the last known sync counts. That file begins with a whole rewrite, so the earlier ones are about to be removed, and the list is now judged as if they had been.

**Cost.** None, and no change of format.

**Tests.** `a_latecomer_whose_tails_were_garbled_is_not_a_lost_disk`, which guards the fail point `old-gap-erases-the-starts`, and `no_number_of_power_cuts_counts_as_a_loss`.
`a_memory_that_lacks_a_synced_entry_says_so` guards the other side: it fails if the list is never erased.
