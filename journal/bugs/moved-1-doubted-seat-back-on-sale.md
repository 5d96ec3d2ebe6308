# moved-1: a new seat that came back after a lost seat's sale had arrived was sold twice

**How it showed.** By reading the fix for [twice-1](twice-1-seat-added-again.md), and then in a seam's tests. A restore loses seats B and C, of which B was sold offline. They are added again in another order, and a till holds B when that sale arrives.
The till hands B back, or sells and refunds it. B was then free, and was sold again, although the runbook says that the item's new seats are frozen. By reading, if the operator withdrew B instead, `DoubleSpend` counted it for good.

**Cause.** The sale's arrival freezes only the new seats that are free. Those that are out were listed for the alarm, but a return did not look at that list, and nothing ever left it.

**Fix.** A listed seat that comes back is frozen, and leaves the list. It is then like the other new seats: the operator releases it by name, once. The other seats of that return are free as before.
The same happened after a [lost cut](rests-1-seats-added-again-after-a-lost-cut.md), so such a sale now lists the added seats that are out.

**Cost.** Each return of seats reads one more row. A listed seat that turns out to be another needs a release after its hand-back or refund. So does every added seat that was out when a sale of one on a lost grant arrived, even if only the grant was lost. No encoding changes.

**Test.** In `escrow`, `a_new_seat_that_comes_back_after_the_lost_sale_is_frozen_and_no_longer_listed`, and the one after it.

**Since then.** A sale [names its seats by their labels](twice-1-seat-added-again.md), so this rule and its cost are gone. The seat is out twice, and stays sold when one of its loans gives it back. The test is now `a_new_seat_that_comes_back_after_the_lost_sale_stays_sold_and_is_no_longer_listed`.
