# sheets-2: the stream still skipped payments in silence

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** A gateway was away over an archive, and a refund that was booked to another day hid a sale.

**Cause.** The first fix of restore-1 compared counts of payments, which leave out those of other days.

**Fix.** It goes by whether the feed had heard of the archive before its first lot. That covers scans and notes too, and may name a day of which nothing was missed.

**Tests.** The case `sheets-2`.
