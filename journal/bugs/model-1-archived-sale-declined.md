# model-1: a restored till declined a sale that was confirmed and archived

**Found by** the model test.

**How it showed.** A till was copied while a sale was pending. The sale was confirmed, its day archived, and the copy put back. The till told its app `declined`, and wrote a declined order.

**Cause.** A restored till declines a pending sale unless its row is settled, and the archive had removed that row.

**Fix.** It reads the archive's marker with the row. An archive takes only what is settled. So if the marker is there, and the row is gone although the till has delivered it, the till drops its record, as it does for any sale that its lost future settled.

**What was left.** [Since fixed](tills-that-went-by-old-news.md). A role that may read only some stalls, or no orders, cannot read the marker, and still declines. Its server would have to say that the row is gone.

**Tests.** The case `model-1`. A second one checks that a pending sale which arrives after the archive is still declined. The model test no longer steers round this.
