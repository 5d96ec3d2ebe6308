# runbook-8: a moved gateway invented lost sales

**Found by** the test pass on the operator's tools.

**How it showed.** After a move to the south, the north's sales came with the south's name and no parts.

**Cause.** The keys in `changes.db` do not name their site.

**Fix.** The file names it, and is replaced if the gateway has another.

**Tests.** The case `runbook-8`.
