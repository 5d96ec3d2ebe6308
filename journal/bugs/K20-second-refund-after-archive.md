# K20: a second refund of an archived ticket raised no alarm

**Found by.** [A check of the season](../runs/a-check-of-the-season.md).

**How it showed.** Two desks refunded one ticket, and the day was archived before the second synced. No alarm told of it.

**Cause.** The alarm compares the endings of a line, and the archive had removed the first.

**Fix.** From format 35 the archiver copies each ending to `~archived/order/…` before it removes it, and the search compares late endings with those. That costs a small row for each archived ending. An alarm for every late refund would have needed no rows, but would accuse honest desks.

**What was left.** The first two are [since fixed](tills-that-went-by-old-news.md). A day that was archived earlier has no such copies. A lost sale of an archived day raises no alarm, which would take the name of every archived sale. A late upgrade cannot be refunded or reprinted, like the archived sale that it belongs to. Neither was attempted.

**Test.** `scripts/test-cases K20`. `K20-upgrade` is expected to fail.
