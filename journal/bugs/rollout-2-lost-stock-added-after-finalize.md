# rollout-2: lost stock that was added again after `finalize` was oversold

**Found by** the test pass on the operator's tools.

**How it showed.** A restore at format 34 lost an item of 10, and the sale of 4 arrived. After `finalize` the operator added all 10, as the changelog says. 14 were sold.

**Cause.** Format 34 keeps no debts, and dropped the word of that sale.

**Fix.** At format 35 the seam of each home of a restored cluster goes through its rights once, and tells again of the sales on those that were lost. The item's seam books the units that nothing had replaced by format 35, so an operator
who added only what was unsold gets no debt. The first addition at format 35 records where the lost units began, since it may come before that word. Refunds of such sales were kept all along.

**Cost.** One pass through a restored home's rights, 1,024 to a decision, and one small row for each counted item that is created or first added to after a restore. Neither was timed.

**Left.** By reading, a sale that arrives within moments of `finalize` can be dropped at format 34 and missed by the pass. So can one on a grant that was lost with a cut, and not by a restore.

**Tests.** `a_sale_of_lost_stock_is_a_debt_unless_that_stock_was_added_again_at_format_34`, in `escrow`, and its case on processes.
