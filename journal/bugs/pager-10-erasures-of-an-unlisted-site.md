# pager-10: a restore dropped the erasures of a site that its file left out

**Found by.** A model's test of the operator's tools.

**How it showed.** A site was added after the backup. Its till brought it back, with an erased buyer.

**Cause.** The restore skipped an erasure whose scope it lacked.

**Fix.** It refuses a file that lacks such a scope.

**Test.** `scripts/test-cases pager-10`.
