# sheets-6: an old alarm paged again

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** The auditing server restarted, or was not scraped for 17 minutes.

**Cause.** The fix of outside-14 checked that server's duty at only one instant.

**Fix.** It needs an hour with no gap.

**Tests.** The case `sheets-6`.
