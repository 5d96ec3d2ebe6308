# N5: takings missed an earlier sale

**Found by.** The list of known issues, where it was called a stall.

**How it showed.** With every server silent, `takings` that were sent just after a first sale of an unlisted item lacked that sale.

**Cause.** The sale asked a server whether the item has stock, and gave up its turn after 1.25 s.

**Fix.** Such a call stays in the queue, and only the till's own takings wait for it. Calls behind those takings wait too, for at most the sale's `wait_ms`. Giving the question up instead would have sold a stocked item as unlimited on a slow link.

**Test.** `scripts/test-cases overtaken-sale`.
