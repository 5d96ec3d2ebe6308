# sales-4: a second gateway made each sale take 0.2 s

**Found by** the test pass on sales.

**How it showed.** The median went from 0.01 to 0.2 s, with no fault.

**Cause.** Each new key hears every receipt. A server began a round of that only every 100 ms, and answered only after its log's second tick.

**Fix.** The store asks its log for a report at once, and the next round begins as soon as all members but one have answered the last. Skipping the census was no option, since a retry would sell again.

**Since replaced:** see [guessed identities](guessed-identities.md).

**Test.** The case `sales-4`.
