# Events never ended a void transfer

**Found by** the second test pass on clients.

**How it showed.** A list that was kept from events had a valid ticket for a refunded place.

**Cause.** Events were told from single rows, and no row ends the loser of two crossed edits.

**Fix.** A watch keeps the endings that it has seen, and tells what the rules end. That takes memory for each ending in the watch. Reading the view instead could have ended a line before the event that adds it.

**Test.** `scripts/test-cases counter-2`.
