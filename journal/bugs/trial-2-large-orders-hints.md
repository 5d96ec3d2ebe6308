# trial-2: tickets of a large order got in at two gates

**Found by.** A model's test of gates and desks that hear each other.

**How it showed.** A third of a coach party's tickets, scanned among 8,000 others, were admitted again by the next gate.

**Cause.** A lookup read only each author's latest 64 pages and 1,024 hints of a sale.

**Fix.** Both bounds are deleted. They limited how long a forger could make one sale's scan take, which the 24 MiB still bound. Retractions were matched in quadratic time, and are now matched in one pass.

**Test.** `scripts/test-cases trial-2`.
