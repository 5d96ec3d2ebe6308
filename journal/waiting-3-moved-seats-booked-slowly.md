# waiting-3: late sales of thousands of seats that have moved are booked slowly (open)

**How it shows.** It is what is left of [labels-1](labels-1-late-sales-held-up.md). Lost seats are added again in other places, and then the sales of one grant arrive one by one. By the leader's budget for heavy returns, 3,000 take 8 s and 10,000 take 95 s.
Until its sale is booked a seat is on sale, although its till has synced. A second sale raises `DoubleSpend`. Seats that are added [after the tills are back](../docs/runbook.md#what-is-frozen) are not affected.

**Cause.** A loan lists each seat that has moved, and each sale reads and writes the whole loan.

**Not fixed.** We built neither way that we saw. To list runs changes a loan's encoding, and does not help if the seats are shuffled. To take a grant's sales together changes how a leader queues and budgets all returns.

**Test.** `late_sales_are_not_held_up_although_their_seats_were_added_again_in_another_order`, in `escrow`, is expected to fail.
