# waiting-2: past 20,000 waiting seats, a device's late sales were dropped

**How it showed.** It was what was left of [labels-2](labels-2-honest-sales-dropped.md). One device sells and refunds all of the largest map twice, and sells a seat again. A restore loses the item, but not those sales. When the item was created again and released, that seat was on sale.
Only a log said that the sale was dropped.

**Cause.** Any till can make such sales up, so each device may have only so many waiting for one item. A refund is kept elsewhere, and does not give the room back.

**Fix.** No sale is dropped. One that finds no room [stays the return that it is](../../crates/escrow/src/lost_seats.rs), and is postponed, as returns are for other reasons. The decision that adds seats reads the item's postponed sales, freezes the seats that they name,
and has the leader take those sales up again. If part of a sale was booked, only the rest is kept, as a new return. No row has a new layout.

We weighed two other ways, and built neither. A mark that sales were dropped could freeze all new seats and name the device, but nobody could then tell which seat to release. A refund could give room back, but it may come after the sale that needs the room.

**Cost.**

- The bound no longer limits what a tampered till leaves on disk. That is [waiting-4](waiting-4-made-up-single-sales.md). `a_till_that_makes_up_sales_of_lost_seats_fills_only_its_own_row` still passes, but it never counted returns.
- A leader knows a postponed sale only once it has had its turn. If a seat is added before that, as just after an election, the sale is like one that arrives after its seat: the seat is on sale until it is booked, and a second sale raises `DoubleSpend`. That is [late-3](late-3-postponed-sale-after-an-election.md).

**Tests.** In `escrow`, `and_it_can_have_sold_and_refunded_the_map_twice_before`, which was expected to fail, `a_seat_is_never_on_sale_although_its_sale_has_found_no_room_to_wait` and `the_booked_part_of_such_a_sale_is_not_booked_again_after_its_refund`.
`a_lost_seat_has_its_buyer_after_another_restore_or_a_force` now plays each case with a full share too. In `seam`, `a_sold_seat_is_never_on_sale_although_its_device_has_too_many_sales_waiting`.
On processes, `restored_books::a_late_sale_is_booked_although_its_device_has_too_many_others_waiting`.
