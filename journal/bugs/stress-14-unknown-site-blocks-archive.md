# stress-14: one order blocked the archive of its day

**Found by** the test pass on bad input.

**How it showed.** An order admitted to a site that does not exist. `archive` failed with "cannot read nowhere", and named no sale.

**Cause.** The archiver read whichever scope the row named.

**Fix.** Such a sale stays, as does one with more gate lists than a group has edits, before any is read. The command names the first ten sales for each reason. `export --ledger` now also names a later payment that makes no sense, which the takings only count.

**Tests.** The cases `stress-14`.
