# trial-4: a desk refunded a transferred ticket with its buyer's line

**Found by.** A model's test of gates and desks that hear each other.

**How it showed.** With no uplink, a refund of line 1 paid for four tickets, although the desk had heard that one was passed on. Its new holder then heard `void`.

**Cause.** Refunds and upgrades ignored hinted transfers, which is right only for a request that does not care who holds a place.

**Fix.** Every caller says whose tickets it means. A named line, a reprint, and an upgrade of the first valid line go by the transfer.

**Test.** `scripts/test-cases trial-4`.
