# keeping-4: a sale counts as frozen if its lender is restored from old rows

**Open.**

**How it showed.** A stock scope was restored from [set-aside rows](deletions-4-last-host.md). The site's books had 30 sales of an item, and `stock` said 21 sold and the rest frozen.
After `release-frozen` the other nine sold again, with no alarm. Nothing sells twice unless it is released.

**Cause.** Only the lender's loans say which units are out, and those that it made after its last host went away are lost. The site's sales are not, so the backup is not of one cut.

**Why it stays.** A restore could count the spends on the sites' rights as late sales. But a right is removed once it is used up, so that finds only some. The rest are only in the app's own rows, which a restore cannot read.
We did not build that part of a fix, since the operator would still have to check the whole. The runbook says to go by an export before releasing.

**Test.** `a_sale_counts_as_sold_although_its_lender_is_restored_from_old_rows`, on processes, is expected to fail.
