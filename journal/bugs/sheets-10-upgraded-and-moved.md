# sheets-10: a gateway that was upgraded and moved at once invented lost sales

**Found by** the test pass over the fixes of imports, the stream and the console.

**How it showed.** Its old file named no site.

**Cause.** That file was taken for the new site's.

**Fix.** `seamline move` now needs the folder to have been opened by this release, which names the site. See rollout-5.

**Tests.** The case `sheets-10`.
