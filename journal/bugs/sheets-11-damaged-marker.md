# sheets-11: a flipped bit kept a gateway from starting

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** It retried a row that it could not decode for ever.

**Cause.** SQLite's check does not look into values.

**Fix.** Each row is decoded as the file is checked.

**Tests.** The case `sheets-11`.
