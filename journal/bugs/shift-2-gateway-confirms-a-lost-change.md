# shift-2: a gateway answered 200 to a change to stock that was lost

**Found by** the test pass on the operator's tools.

**How it showed.** After a restore, a lost withdrawal was sent again under its key. The answer was 200, and all the units sold.

**Cause.** The gateway brought back the row with its answer. Nobody brings back a seam's decision.

**Fix.** The first repeat in each restored incarnation asks the seam again, under the seam's same key. So the change is made only if it was lost. If the seam now refuses, the old answer is removed. This covers additions, withdrawals and deletions.

**Cost.** That repeat needs the seam, so it can get a 503. Each change in a restored cluster has one more row.

**What is left.** An answer with no row of the request's digest beside it is still replayed, since its key at the seam is not known.

**Tests.** The case `shift-2`, which is of a withdrawal.
