# twice-1: a sold seat that a restore had lost was sold again when it was added again

**How it showed.** It was first listed as limits-11. By reading [keeping-4](keeping-4-old-lender.md), and then in tests. A seat is added after the backup, and sold. The sale survives the restore, in an outbox or in its site's books. The operator adds the seat again, and it is on sale.
The same happened to a whole item that was created after the backup, and to seats that were lost with a cut.

**Cause.** A sale of units that the item lacked left only a line in a log.

**The first fix, and why it was not enough.** A spend named its seats only by their places in the map, and lost seats can be added again in another order. So the keeper froze every seat that was added since, and listed those that were out already.
The console's audit searched the orders for two tickets with one label, and raised an alarm that said "may" if a sale had no order. That needed four further repairs: [numbers-1](numbers-1-withdrawn-place.md), [numbers-2](numbers-2-whole-item-frozen.md), [moved-1](moved-1-doubted-seat-back-on-sale.md) and [starts-3](starts-3-order-out-of-reach.md).
It still missed a seat that was released in another place and sold again, and after a second restore it told the operator to revoke the honest till. It also left [rests-1](rests-1-seats-added-again-after-a-lost-cut.md), and caused [seats-1](seats-1-new-seats-frozen-unnoticed.md).

**Fix.** A spend now carries a print of each seat's label, and so does the server's word of a late sale. The keeper [books each seat where its label is now](../../crates/escrow/src/lost_seats.rs), with the same map from numbers to places that a loan has after a force.
The seat is then sold, or out twice, and the ordinary alarm, refund and audit do the rest. The sale of a seat that the map lacks waits in a row, as do the refunds of an item that is lost whole. The decision that adds the seat freezes it, and hands the sale back to the keeper.
No other seat is frozen. The lists of doubted seats, both of the audit's searches, and the exception in `release-frozen` are gone.

We also weighed a fingerprint of the whole map in each grant. That tells that the map has changed, but not which seat was sold, so it would have kept all the guessing.

**Cost.**

- The encodings of a spend and of a return change: one more byte each, and six for each seat. So one group can sell about 87,000 seats at most, which is eight of the largest maps. A larger sale fails at commit.
- Each creation or restock looks for waiting sales. A request for several items is refused as too large if over 2 MiB waits for them.
- A device can have only so many sales waiting for one item, and they keep no other device's out. That bound, and the rows of sales and refunds, have changed since: see [labels-1](labels-1-late-sales-held-up.md), [labels-2](labels-2-honest-sales-dropped.md) and [labels-3](labels-3-refunds-of-an-item-to-come.md).
- The alarm for a seat with two buyers is now the seam's. It names the item, and [since then](waiting-5-alarm-names-no-seat.md) the seat. It no longer names the two orders.

Seats whose sale is lost too, and counted stock that is added again, rest on the operator's word. A seat that was withdrawn before its sale arrived stays withdrawn, and its ticket has an alarm that says so.

**Tests.** In `escrow`, `a_lost_seat_is_on_sale_just_if_it_has_no_buyer_and_has_an_alarm_just_if_it_has_two` plays additions, lost sales, refunds and new sales in any order, after a restore or a lost cut, with or without a stock scope.
It found that a sale was booked again after its refund if its seat was added in the decision that took its word, which `a_sale_is_booked_once_although_its_seat_is_added_in_the_decision_that_takes_its_word` now covers.
`made_up_sales_of_seats_free_none_twice_and_lose_none` does so for a tampered till. `a_lost_seat_that_is_added_in_another_place_cannot_be_released_until_its_sale_is_refunded` replaces the expected failure, whose second sale can no longer be made.
On processes, in `restored_books::`, `a_lost_seats_till_is_not_accused_after_a_second_restore`, which was expected to fail, and the tests around it. In `last_copies::`, `a_sold_seat_that_its_lenders_old_rows_lack_is_not_on_sale_when_it_is_added_again`.
