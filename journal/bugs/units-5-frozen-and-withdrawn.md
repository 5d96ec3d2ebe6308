# units-5: a restore froze units that it had just withdrawn

**Found by.** A model's test of stock, which traced the simulator's seed 3900000190.

**How it showed.** After two forces, a restore and `release-frozen`, 55 caps of 50 were confirmed.

**Cause.** The restore's audit withdrew dealt units in place of sold ones, and the freeze then took all that was dealt. Decisions that rebuild an item were exempt from every check.

**Fix.** The freeze leaves out what is withdrawn. `check_balance` now also judges a rebuilt item: what is free, frozen, withheld and withdrawn must not overlap, or exceed the stock. A failure logs an alarm, and stops nothing.

**Test.** `scripts/test-cases units-5`, and `parts_that_overlap_or_exceed_the_stock_do_not_add_up`.
