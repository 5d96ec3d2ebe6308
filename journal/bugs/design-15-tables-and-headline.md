# design-15: the console's tables exceeded its headline

**Found by** the test passes on screens and on the design.

**How it showed.** Tenders and tills were too high in about a tenth of readings.

**Cause.** Only the total dropped the steps that had left the chart since the ledger was read.

**Fix.** Tills and tenders are tallied by step too. That takes 32 bytes for each step in which a till sold.

**Tests.** The case `design-15`.
