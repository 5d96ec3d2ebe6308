# sheets-1: a merged cell of seats sold 14C twice

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** Two items shared one cell of seats or stock, and each got all of it.

**Cause.** The fix of outside-4 copied every merged cell.

**Fix.** A shared stock or seat map is refused.

**Tests.** The case `sheets-1`.
