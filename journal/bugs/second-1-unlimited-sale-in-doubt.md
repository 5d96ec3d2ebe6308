# second-1: a restored till failed a sale that has no stock limit

**Found by** the test pass over the last fixes of tills, the gateway and imports.

**How it showed.** While it caught up, a line that named only an item and a price was `in_doubt` at its deadline.

**Cause.** The fix of deadline-1 knew an unlimited item only by its line, or by a watched catalog.

**Fix.** It goes by saved listings too.

**What was left.** [Since fixed](tills-that-went-by-old-news.md). An item that was listed after the till's copy, if its line does not say `unlimited`. To the till that is just like an unlisted item with a stock, whose sale must end by its deadline. So waiting would undo deadline-1 for every unlisted item. Release 0.2.0 refused such a line at its deadline too.

**Tests.** The case `second-1`.
