# rests-1: a sold seat stayed on sale if a cut had lost it and it was added again in another place

**How it showed.** It was left of [twice-1](twice-1-seat-added-again.md), with an expected failure. A cut lost the seats B and C, and the grant of B. The operator added C and B. The sale of B arrived, and took C off sale.

**Cause.** A sale names places, and the keeper took its map to be the one that the grant was made from. It doubted that only after a restore, which tells it which seats are new.

**The first fix.** A sale on a lost grant froze every seat that had been added since its item's creation. That missed a whole item that was created again with its seats in other places.
Its keeper then had just the rows and the word that it would have if only the grant were lost, so no rule on those could tell the two apart.

**Fix.** A sale now [names its seats by their labels](twice-1-seat-added-again.md), and the keeper books it where they are now. No other seat is frozen.

**Cost.** That of twice-1.

**Tests.** In `escrow`, `a_seat_that_a_cut_lost_is_not_sold_again_although_its_item_was_first_created_in_another_order`, which was expected to fail, and `a_seat_that_a_cut_lost_is_not_sold_again_although_it_was_first_added_in_another_place`.
On processes, `early_versions::a_sale_on_a_lost_grant_takes_the_seats_that_it_names_wherever_they_are_added`.
