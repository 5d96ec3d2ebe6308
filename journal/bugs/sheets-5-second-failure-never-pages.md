# sheets-5: a failure at a restart never paged

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** The counter was 1 before and after four minutes with no scrape.

**Cause.** The fix of outside-15 looked back ten minutes.

**Fix.** It looks back two.

**Tests.** The case `sheets-5`.
