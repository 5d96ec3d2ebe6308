# trade-2: a till would not sell together the neighbours that it held (partly fixed)

**How it showed.** A till held two seats side by side, each by a hold of its own. A sale of "two together" was refused: `offline` with no network, although `holdings` had both, and `none_now` with one.

**Cause.** The till looked for a run within each grant. The seam could not help, since a hold is never recalled.

**Fix.** If no one grant has such a run, the till looks among all that it holds of the item.

**What is left.** A party is seated wholly on held seats, or wholly on free ones. If it needs some of each, it hears `none_now`. The till has no seat map, and the seam cannot know which held seats are still unsold, so neither can find that run.
A claim would have to say what its till holds, and the routers' caches would have to judge by that. Naming the seats works, and so does handing the hold back.

**Cost.** None.

**Tests.** `baskets::neighbours_that_were_held_one_by_one_are_sold_together_offline`. `a_held_seat_is_sold_together_with_a_free_neighbour` is expected to fail.
