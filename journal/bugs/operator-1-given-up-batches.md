# operator-1: a server claimed batches that it had given up

**Found by** the test pass on the operator's commands.

**How it showed.** Two servers of six were cut off together, and gave 200 receipts. One restarted with a damaged lane log, and reached nobody for 15 s. Every server then said `repaired`, and the loss of the other's disk lost all 200 sales.

**Cause.** There were two. With six servers or more, a state had no copy of another site's batches, so it could not refill its log. And the wait for a peer to supply them ran out although no peer was in reach. The log then skipped them, and what a log has skipped counts as held.

**Fix.** Every state [copies every batch](../decisions/every-server-copies.md) above the floor, so a damaged log refills itself. A state of format 34 still lacks some copies. Its log now skips a batch above the floor only after every peer has been in touch throughout the wait, and none has that batch.

**Test.** The scenes `a_far_server_that_starts_alone_keeps_the_batches_that_it_acknowledged` and `a_server_with_no_copies_waits_for_the_peer_that_has_its_lost_batches`. Both failed before. The second guards the fail point `batch-is-given-up-unasked`.

**Cost.** A server whose log and state both lack a batch, which no peer in reach has, stays `catching_up` until every member is back, or until it is given an empty disk.
