# answers-5: the lab counted a flash sale's entries at a seam that did not sell it

**How it showed.** With stock scopes, `flash_seam_entries` had the root's entries alone, so a rush could look free.

**Cause.** The report went by the scope that owns the item, and not by the one that keeps it.

**Fix.** It takes the busiest of the owner and the stock scopes.

**Cost.** Earlier figures of runs with stock scopes may be too low.

**Test.** `a_rush_is_counted_at_the_stock_scope_that_sells_it`.
