# A gate forgot voids and entries after a restore

**Found by** the test pass on clients' records.

**How it showed.** A gate met the restored cluster before the desk and another gate did. It then admitted a refunded ticket and a used one.

**Cause.** The first cut after starting over replaces every row.

**Fix.** The device [remembers](../decisions/what-a-gate-remembers.md) the rows that this cut lacks, and a scan counts them as it counts hints.

**Test.** `scripts/test-cases record-2`.
