# K1: a sale was gone with no alarm once its cluster and its till were both restored

**Found by** the reading of the known issues. The test pass on clients' records reproduced it.

**How it showed.** A gate had shown the sale. After both restores it showed none, and nothing named the loss.

**Cause.** No copy of the sale was left, and the till told no server that it had been put back.

**Fix.** The till says so in [a recovery](../decisions/recovering-from-a-restore.md), unless the backup has a cut with all its receipts. The gate keeps its view until an operator accepts the loss, and a row in the root names the till for good. The sale itself cannot come back.

**Tests.** `recovery::a_till_that_was_put_back_is_short_unless_the_backup_is_later`.
