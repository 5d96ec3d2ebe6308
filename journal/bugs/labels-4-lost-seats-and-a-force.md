# labels-4: after a force, the sale of a lost seat could be missed, or booked again

**How it showed.** By playing lost sales, refunds and additions of seats on both sides of a force, in the escrow. There were three ways.

1. One epoch created a lost item again, and only the other had heard of its sale. The sold seat stayed on sale.
2. The healing gave a seat the place of another, which had been sold and refunded on the same grant. Its sale was then dropped as made up, and it stayed on sale.
3. Both epochs kept one sale, and one booked it and its refund. The healing booked it again, so the seat stayed sold.

**Cause.** Waiting sales were looked at only if both epochs had written the item. A loan's units that were back still counted as having their places. And a waiting sale was posted whatever its loan had.

**Fix.** A forced seam's leader looks at an item's waiting sales whenever overruled voters have written those or the item, and when it begins. Only units that are out keep a sale from a place. A waiting sale is posted without the units that its loan has had.

**Cost.** A forced seam's new leader reads all waiting sales once. If a stock scope keeps the item, its sold seats are on sale until it has booked them, a moment after the healing.

**Tests.** In `seam`, `a_sold_seat_is_not_on_sale_although_only_the_other_epoch_heard_of_its_sale`. In `escrow`, `a_seat_is_booked_although_a_force_has_given_it_the_place_of_one_that_is_back_from_that_grant`,
`a_sale_that_one_epoch_has_booked_and_refunded_is_not_booked_again_for_the_other`, and `a_lost_seat_has_its_buyer_after_another_restore_or_a_force`, which plays them in any order.
