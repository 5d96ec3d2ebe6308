# outside-15: a missed scrape paged for an old failure

**Found by** the test pass on other projects' problems.

**How it showed.** `DiskFailed` fired for a failure of three hours before.

**Cause.** Any gap in a series passed for its beginning.

**Fix.** All ten such rules look back two minutes.

**Tests.** The case `outside-15`.
