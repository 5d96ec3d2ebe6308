# trade-2: a till would not sell together the neighbours that it held

**How it showed.** A till held two seats side by side, each by a hold of its own. A sale of "two together" was refused: `offline` with no network, although `holdings` had both, and `none_now` with one.

**Cause.** The till looked for a run within each grant. The seam could not help, since a hold is never recalled.

**Fix.** If no one grant has such a run, the till looks among all that it holds of the item.

**That was not enough.** A party that needed both held seats and free ones heard `none_now`. The till has no seat map, and the seam cannot know which held seats are unsold.

**Second fix.** The [claim for parties](trade-1-lines-in-each-others-way.md) names the seats that the till has. Routers and the leader judge by those and the free ones together, and only the free ones are granted.
The named seats are not reserved, so other customers at that till can still buy them. The till then keeps what it was granted, and claims again. Handing the hold back first would have lost it whenever the sale failed.

**Third fix.** A claim named at most 1,000 seats, so a till that held more could still be refused. It may now name 10,000, which is the largest map that can be made, and as many as a server already takes in a claim for seats by name.
Only a force whose two sides each add thousands of seats to one item makes a larger map. A till that held over 10,000 of those would name just that many.

**Cost.** Such a claim is larger, by those seats' labels: about 60 kB for 10,000 usual ones, and 650 kB at most. A thin link may not carry that within the sale's wait, which is then `unavailable`. It is sent only if the till's own seats cannot seat the party,
and since [party-1](party-1-claims-too-large.md) only once a claim that names 1,000 has been refused.

**Tests.** In `baskets::`, `neighbours_that_were_held_one_by_one_are_sold_together_offline`, `a_held_seat_is_sold_together_with_a_free_neighbour` and `a_party_that_fits_on_held_seats_sits_there`.
For the third fix, `and_so_it_is_however_many_the_till_holds` and `even_if_that_is_all_but_one_seat_of_the_largest_map`.
For what is left, `a_party_is_seated_although_its_till_holds_more_seats_than_a_claim_can_name` is expected to fail. It has a real till with 10,001 seats, and a scripted seam.
In `escrow`, `a_merge_lets_one_till_have_more_seats_than_a_claim_can_name` shows that a till can be granted so many.

**The end.** A till whose party is refused while it holds more seats than the claim named now says `holds_too_many`, and not `none_now`. Handing some back mends it.
The expected failure became `a_till_that_holds_more_seats_than_a_claim_can_name_says_so_and_not_that_there_are_none`.
