# twice-1: a sold seat that a restore had lost was sold again when it was added again (partly fixed)

**How it showed.** It was first listed as limits-11. By reading [keeping-4](keeping-4-old-lender.md), and then in tests. A seat is added after the backup, and sold. The sale survives the restore, in an outbox or in its site's books. The operator adds the seat again, and it is on sale.
The same happened to a whole item that was created after the backup, and to seats that were lost with a cut.

**Cause.** A sale of units that the item lacked left only a line in a log.

**Fix.** The item's keeper [notes it](../crates/escrow/src/lost_seats.rs), or the root if the item is lost too. From then on, seats that are added to that item are frozen, until the operator releases them.
Those in the very places that the sales name are released only by name, and `release-frozen` says so. If the seats were added again first, the sale takes its places as before, and freezes the other free seats that were added since the restore.

We first meant to count as sold whatever comes to be in those places. But a sale names no labels. An operator who adds only the unsold seats, as the runbook says, would lose one. And in another order the sold one would be on sale.

**Cost.** One more row for such an item. Every seat that it is ever given needs a release. A sold seat that is added again shows as frozen and not as sold.
A tampered till can do that to an item that it may sell, as it could already take all its seats.

**The alarm.** If the seats are added again in another order, *and* the sold one is granted before its sale arrives or is released, it has two tickets. Nothing could stop a sale before the first is heard of, but no `DoubleSpend` was raised.
Worse, the [audit](ticket-audit.md) found the first ticket's label in the wrong place, and told the operator to revoke its honest till as tampered with.

The audit now [remembers the seats](../crates/console/src/audit/lost_seats.rs) of valid tickets from before a restore that are not on their loans. If there are any, it walks the orders again, and raises `DoubleSpend` for each that has two valid tickets, with both sales.
And a first ticket whose seats were all added since the restore, or that is right in all its others, has an alarm that says so and accuses nobody. That costs a second walk while such a ticket is valid, and nothing in a sale.

**Without tickets.** An app that spends seats and writes no orders got no alarm, since only orders have labels. Now, when a late sale names a seat that the backup lacked, the seam lists the new seats that are out by then, as any of them may be that one.
The [audit](../crates/console/src/audit/doubted_seats.rs) raises `DoubleSpend` for those that are still out, unless every such late sale has an order, in which case the search above is exact. One that comes back [is frozen](moved-1-doubted-seat-back-on-sale.md).
The cost is two more rows for such an item, another walk of the orders, and an alarm that says "may": it is raised too if the seats were others, and stays while they are sold, even if the first sale is refunded. No encoding changes.

**What is left.** A seat that the operator releases after the sale has arrived is not listed, or following the runbook would raise an alarm for good. So if that was the sold one, in another place, and either sale has no order, there is no `DoubleSpend`.
Nor is there if only the second sale lacks an order, though the first ticket then has its own alarm. To be exact, every spend would have to carry its labels, which changes each sale's encoding and was not built.
The search is only for tickets from before a restore. A sale on a right that was lost with a cut raises `LostHistory`. After a second restore, whose backup has the seats that were added again, the first ticket's alarm is the old one.
Seats that were added again after a lost cut, before the sale arrived, are in [rests-1](rests-1-seats-added-again-after-a-lost-cut.md).
Seats whose sale is lost too, and counted stock that is added again, rest on the operator's word.

**Tests.** In `escrow`, `a_sold_seat_that_a_restore_lost_is_not_on_sale_when_it_is_added_again` and the two after it. On processes, `seats_that_were_added_after_the_backup_and_sold_offline_are_not_sold_when_they_are_added_again`
and `a_sold_seat_that_its_lenders_old_rows_lack_is_not_on_sale_when_it_is_added_again`.
For the alarm, in `restored_books::`, `a_lost_seat_that_is_added_in_another_place_and_sold_before_its_first_sale_arrives_has_an_alarm` and `a_lost_seat_that_is_released_and_sold_again_has_an_alarm_until_it_has_one_ticket`.
Without tickets, `a_lost_seat_that_is_spent_twice_without_tickets_has_an_alarm`, and in `escrow`, `a_lost_seat_that_is_added_in_another_place_and_sold_before_its_first_sale_arrives_is_listed`.
`a_lost_seat_that_is_released_in_another_place_and_sold_again_is_listed` is expected to fail.
For a second restore, `a_lost_seats_till_is_not_accused_after_a_second_restore` is expected to fail.
