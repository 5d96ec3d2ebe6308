# trade-2: a till would not sell together the neighbours that it held (partly fixed)

**How it showed.** A till held two seats side by side, each by a hold of its own. A sale of "two together" was refused: `offline` with no network, although `holdings` had both, and `none_now` with one.

**Cause.** The till looked for a run within each grant. The seam could not help, since a hold is never recalled.

**Fix.** If no one grant has such a run, the till looks among all that it holds of the item.

**That was not enough.** A party that needed both held seats and free ones heard `none_now`. The till has no seat map, and the seam cannot know which held seats are unsold.

**Second fix.** The [claim for parties](trade-1-lines-in-each-others-way.md) names the seats that the till has. Routers and the leader judge by those and the free ones together, and only the free ones are granted.
The named seats are not reserved, so other customers at that till can still buy them. The till then keeps what it was granted, and claims again. Handing the hold back first would have lost it whenever the sale failed.

**What is left.** A claim names at most 1,000 seats, so that it stays small. A till that holds more of one item, none of which seat the party, can still be refused. Naming the seats works.

**Cost.** Such a claim is larger, by those seats' labels.

**Tests.** In `baskets::`, `neighbours_that_were_held_one_by_one_are_sold_together_offline`, `a_held_seat_is_sold_together_with_a_free_neighbour` and `a_party_that_fits_on_held_seats_sits_there`.
`and_so_it_is_however_many_the_till_holds` is expected to fail.
