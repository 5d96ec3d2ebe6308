# seats-1: after a restore, one made-up sale took an item's new seats off sale, with no alarm

**How it showed.** It was a lead from reading, and then a test on processes. In a restored cluster, a tampered till spent seat number 99 of an item with ten, on a made-up grant from before the restore.
Both seats that had been added since were frozen, as each later one would have been. `status alarms` showed nothing.

**Cause.** The first fix of [twice-1](twice-1-seat-added-again.md) froze all new seats at such a sale, since any might be the one. A grant from before a restore is expected, so it raises no `LostHistory`. And the sale booked no unit, so the audit found none without an order.

**Fix.** That of twice-1. A sale now takes off sale only the seats that it names, and those are on its loan. So the audit names a ticket seller that has no order for them, and `release --unordered` takes them back.

**Cost.** None of its own.

**Test.** `restored_books::a_made_up_sale_of_a_seat_that_there_never_was_takes_no_new_seat_off_sale`.
