# tally-3: a restored till waited 5 to 10 s for every sale

**Found by** the check of clients' records.

**How it showed.** Five beers took 25 to 50 s.

**Cause.** Each sale asked afresh in its turn, and fetched its whole stall.

**Fix.** Those of [sales-5](sales-5-requests-wait-behind-questions.md) and [sales-7](sales-7-synced-till-repeats-offline.md).

**Test.** The two cases of `tally-3`.
