# escrow-1: made-up late sales could scatter an item's frozen units without bound

**How it showed.** By reading, and then in the escrow. After a restore no server can check a sale on a lost right. A tampered till could so sell every other frozen unit, or sell a range and give every other unit back,
on as many made-up grants as it liked. The leader copies and compares that set in each decision about the item.

**Cause.** Only an item's free units had a bound on their runs.

**Fix.** Whatever would split the frozen units into more than 65,536 runs is postponed, until a release or a refund has left them in fewer. A late sale also keeps to the bounds on its loan and on the free units now.
An honest sale may wait behind a thief's, so a release passes over the units that waiting sales name.

At first it passed over all from each sale's first unit to its last, so one made-up sale of five units kept a whole item frozen. It now passes over just the named ones. Since that splits the frozen units too,
one release frees only the 4,096 fullest gaps between them, and each further one frees the next. So a thief keeps off sale only what it names, which it could as well have sold, and `release --unordered` takes that back.

**Cost.** A release of everything can leave some units frozen, and has to be repeated. Only a leader's memory has the waiting sales, so a release in the moment that it takes them up again can free such a unit.
The sale then takes it off sale again, or raises the alarm, as one that comes after a release does.

**Tests.** `forced_tests::made_up_late_sales_cannot_scatter_frozen_units_without_end_and_none_that_waits_is_released`, `nor_can_their_refunds` and `a_release_gets_further_however_many_sales_wait`, in `escrow`.
And `a_made_up_sale_that_waits_keeps_no_other_units_frozen`, which was expected to fail.
