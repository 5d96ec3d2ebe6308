# runbook-3: an archived order's notes stayed

**Found by.** The test pass on the runbook.

**How it showed.** `erase SALE --archive` succeeded, and left the note of an order that had no buyer.

**Cause.** An archive's sales were picked by the people that they named, even when the operator had named the sale.

**Fix.** Archived and live sales take [one path](runbook-2-erase-took-namesakes.md), on which a named sale is always erased.

**Test.** `scripts/test-cases runbook-3`.
