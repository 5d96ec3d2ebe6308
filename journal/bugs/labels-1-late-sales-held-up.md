# labels-1: the late sales of a block of seats took minutes to book, and meanwhile their seats could be sold again

**How it showed.** By attacking the fix of [twice-1](twice-1-seat-added-again.md), on processes. A till held 3,000 seats and sold them one by one, offline. After a restore it synced, and its sales took 32 s to count as sold.
If the restore had lost the item, and that was created again two seconds after the sync, 2,443 sold seats were on sale. The time grows with the square of the number of seats.

**Cause.** Each sale went through all the seats of its loan, and one that had to wait rewrote a row with all of its device's others. Both were charged to the leader's budget for heavy returns, which is 2 MiB a second.

**Fix.** A sale looks only at its own seats, and at those of its loan that have moved. One that must wait has [a row of its own](../../crates/escrow/src/lost_seats.rs). When its seats are added, all of one grant's go to the keeper as one sale.

**Cost.** More rows, in another layout. A loan still lists each seat that has moved. So if thousands are added again in another order *before* their sales arrive one by one, those are still heavy: by the budget, 8 s for 3,000 and 95 s for 10,000. A seat that is sold meanwhile raises `DoubleSpend`, as it would have before the till was back. That has since been fixed, as [waiting-3](waiting-3-moved-seats-booked-slowly.md).

**Test.** `the_late_sales_of_a_block_of_seats_that_was_sold_one_by_one_are_not_held_up`, in `escrow`.
