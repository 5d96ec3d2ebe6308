# tally-2: one slow answer let a till sell stock as unlimited

**Found by** the check of clients' records.

**How it showed.** A till that held one of two shirts sold five.

**Cause.** Silence was kept as no stock for a minute, and outranked the till's own rights.

**Fix.** Rights come first. [webshop-2](webshop-2-busy-till-oversells.md) has the rest.

**Test.** The case `tally-2`.
