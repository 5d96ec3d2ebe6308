# coda-7: a till that was catching up answered a sale a second late

**Found by** the test pass over the last fixes of doubts, listings, gateways and the console.

**How it showed.** A counted item had no listing, and a sale with a `wait_ms` of 1,000 took 2 s.

**Cause.** The fix of turnstile-3 waits for the catalog for all of the sale's wait. The claim then got the second that a tap's other questions always leave it.

**Fix.** If the wait for the catalog runs out, the claim gets no more time. Ending that wait a second early instead would have brought turnstile-3 back for short waits.

**Cost.** A sale whose grant would have come in that extra second is refused or left pending.

**Test.** The case `coda-7`.
