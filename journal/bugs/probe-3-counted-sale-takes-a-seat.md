# probe-3: a lost counted item's sale can raise a false `DoubleSpend` for a seat

**How it showed.** By attacking [labels-7](labels-7-counted-item-with-seats.md), on processes. A restore lost a counted item, of which an offline till had sold one. It was created again with seats, and those were sold.
When the old sale arrived, `DoubleSpend` said to look for seat A, which had only one ticket. If A was still free, it counted as sold. Refunding the old ticket ended the alarm, or left A frozen until it was released.

**Cause.** A late sale that names no seats is [booked by its numbers](../../crates/escrow/src/lost_seats.rs).

**Open.** No fix was tried. The plain one is to book no such sale. But that puts on sale a seat that this ticket's customer is owed, and changes how every late sale without labels is booked, which was too risky for the time left.

**The reverse.** If lost seats are created again as counted stock, a late sale of one is not booked, since [no earlier right is to counted units that were added since](../../crates/escrow/src/frozen.rs). The alarm comes only once the item has more tickets than stock.

**Tests.** `a_late_sale_of_a_counted_item_that_is_created_again_with_seats_puts_no_seat_out_twice`, in `escrow`, is expected to fail.
So is `a_late_sale_of_a_seat_is_booked_although_its_item_is_created_again_as_counted_stock`, for the reverse.

**The ending.** A late sale with no seats now takes none, and one with seats takes no counted unit. The prints say which kind it was, and a server checks those against the right or its [seal](../decisions/sealed-rights.md). After a restore, the audit names the ticket at once in both directions, and says to refund it and sell another. Booking any free unit in its place was weighed, and dropped: a till of format 33 could then take new counted stock by naming seats. The reverse test now asks that nothing is booked.
