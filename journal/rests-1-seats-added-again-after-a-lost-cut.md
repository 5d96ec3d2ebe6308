# rests-1: a sold seat stayed on sale if a cut had lost it and it was added again in another place (partly fixed)

**How it showed.** It was left of [twice-1](twice-1-seat-added-again.md), with an expected failure. A cut lost the seats B and C, and the grant of B. The operator added C and B. The sale of B arrived, and took C off sale.

**Cause.** A sale names places, and the keeper took its map to be the one that the grant was made from. It doubted that only after a restore, which tells it which seats are new.

**Fix.** Nothing says when a cut was lost, but an item knows how many seats it was created with. A sale on a lost grant of any later place now freezes the free ones among those, as after a restore. So does one of a place beyond the map.

**Cost.** That also happens if only the grant was lost, and the map is right. The item's added seats are then off sale until an operator releases them, and so is each that is added later. A tampered till can bring that about with one sale, which raises `LostHistory`.
A seat that a till holds at that moment is frozen only [if it comes back](moved-1-doubted-seat-back-on-sale.md), here as after a restore. No format changes.

**What is left.** A whole item that is created again with its seats in other places. Its keeper then has just the rows and the word that it would have if only the grant were lost, so no rule on those can tell the two apart.
A grant's number does not help, since a seam that was rolled back uses its numbers again. Freezing every seat at each sale on a lost grant would stop the trade that the trace `lost-grant` requires.
The fix is a fingerprint of the map in each grant. That changes the keys of rights, and every sale and ticket, and was not built.
`a_seat_that_a_cut_lost_is_not_sold_again_although_its_item_was_first_created_in_another_order` is expected to fail.

**Tests.** In `escrow`, `a_seat_that_a_cut_lost_is_not_sold_again_although_it_was_first_added_in_another_place`. The one after it shows what stays on sale.
