# K16: after a restore, a seat had two valid tickets

**Found by** the reading of the known issues. The test pass on clients' records reproduced it.

**How it showed.** The desk that had refunded 14C was switched off. The resale came back, and a gate admitted both tickets.

**Cause.** The reselling till had never read the refund, so it had no row to wait for.

**Fix.** A restore opens [a recovery](../decisions/recovering-from-a-restore.md), which waits for every device, whatever anybody has read. Seams still book late sales as they come, so the console searches no books until the end.

**Tests.** `starting_over::a_resale_and_a_refund_whose_devices_are_back_first_wait_for_their_sale`.
