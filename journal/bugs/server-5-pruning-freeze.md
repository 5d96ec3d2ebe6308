# server-5: pruning a long log stops every server at once

**How it showed.** With syncs of 150 ms, a till waited 37 s for a receipt while the servers pruned 256 files.

**Cause.** The store asks for a prune at every tick, and the log deleted a file for each request on its own thread. Once that took longer than a tick, requests piled up.

**Fix.** The log deletes at most one file in each of its own ticks, and rests after one that held it up.

**Cost.** On such disks it prunes about one file a second, and each still holds up the log once.

**Test.** The scene `sales_go_on_while_slow_disks_prune_a_long_log`, with the fail point `prunes-pile-up`.

**Since then** [another thread deletes the files](../decisions/flat-goodput.md), so the rest and its cost are gone. The fail point is now `log-waits-for-deletions`.
