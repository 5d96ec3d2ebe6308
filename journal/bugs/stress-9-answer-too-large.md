# stress-9: the gateway could not refund or confirm the largest order

**Found by** the test pass on bad input.

**How it showed.** With 256 lines for 32 days, a refund got 422. So did a confirmation, after the card was charged.

**Cause.** The answer to an idempotency key is kept in one value of 128 KiB, and no rehearsal counted it.

**Fix.** From format 35 an answer of over 16 KiB is compressed. A reservation rehearses its answer with the sale, so one that could not be confirmed is refused before any charge.

**Cost.** An older gateway that replaces this one answers 409 to such a key. Before `finalize`, the gateway refunds such an order by lines.

**Tests.** The cases `stress-9`.
