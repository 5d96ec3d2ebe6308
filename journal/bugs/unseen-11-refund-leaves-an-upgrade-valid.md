# unseen-11: a whole order's refund leaves an upgraded ticket valid

**Found by** the search for known issues with no test, as what was left of [drawer-3](drawer-3-hint-blocks-a-refund.md).

**How it showed.** With no server, one desk upgraded the ticket of an order that also had a beer. Its neighbour refunded the whole order, paid for the beer alone, and the upgraded ticket still admitted.

**Cause.** The hint ends the old line, and brings no new one. No hint has that line's price or units, so the till cannot refund it.

**Fix.** [Since fixed](tills-that-went-by-old-news.md), by the first of these. Failing such a refund with `conflict` was built, and passed the case. But promise 10 lets no refund of a visible sale fail, so it was left out. The receipt does show what was paid back. A fix needs the new line in the hint.

**Test.** The case `unseen-11`.
