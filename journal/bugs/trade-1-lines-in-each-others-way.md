# trade-1: a basket was refused because one of its lines took another's seat

**How it showed.** With no fault and twenty free seats, a basket of "any two" and "A0" heard `none_now`, every time. So did "two together" with a named seat, and two parties that fitted only one way. A pending sale was declined for good.

**Cause.** The till claimed all its lines at once, and a seam judges each claim alone. It gave the first line the lowest seats, and the second found its own lent. The simulator never puts one item on two lines.

**Fix.** Of a basket's lines for one item, the till claims named seats first, then parties from the largest down, and then the rest. It already reserved held seats in that order.
A pending sale's turn begins again at each step, or one with several could never be met where grants are slow.

**That was not enough.** A seam gave each party the first run that was long enough, so three of different sizes could be refused although they fitted another way.
A test against a brute-force oracle then found more, all on held seats. "Any two" reserved the seats that a party, still waiting, needed. A party took the middle of a held row that two could have shared, offline too.

**Second fix.** An item's parties are seated all at once or not at all, and "any" reserves nothing before them. One [function](../../crates/core/src/rights/parties.rs) places them, for the till on its own seats and for the seam on all.
One claim, `Want::Parties`, carries their sizes. If the first fit fails, it searches the subsets of the parties, which is exact. And a pending sale's line that goes first no longer takes the held seats of a choosier one.

**Third fix.** There was no search past 4,096 subsets, which takes more than twelve parties, or twenty of five sizes. Those now get another. It fills the shortest run first, and goes back on a choice once more seats are left empty than can be spared.
It is exact if it ends, and stops after as many steps as the other may take, which took about 0.15 ms. Of 2,000 random baskets for each line below, in rows made to fit them, these were refused:

| parties | sizes | spare seats in a row | before | now |
| ---: | --- | --- | ---: | ---: |
| 13 | 1 to 15 | none | 100 | 0 |
| 20 | 2 to 8 | none | 1,553 | 0 |
| 30 | 2 to 12 | none | 1,914 | 0 |
| 30 | 2 to 12 | up to one | 235 | 1 |
| 256 | 2 to 8 | none | 2,000 | 0 |
| 30 | 10 to 40 | none | 2,000 | 36 |
| 60 | 10 to 40 | up to one | 1,991 | 29 |

The till must then find a way again, on the seats that it was granted. It could not for seven more of the last line, and for none of the others.

**What is left.** Those few. Parties that each need between a quarter and a half of a row, with no seat to spare, are the problem 3-partition. That is NP-complete even for small numbers, so no known method is always both right and quick, and a leader must not be held up.
That is no proof for our bounded sizes: a longer or better search would refuse fewer. Naming the seats works.

The refusal is then untrue. We weighed `unavailable` for a search that gives up, and did not build it. A search also gives up on many baskets that do not fit, and each retry ends the same way, so such a pending sale would never be settled.
A reason of its own would be true, but is a new case on the wire and in every SDK. What `none_now` advises, a smaller order, does work.

**Under faults.** The simulator was given up to three more lines of one item in every basket, in a change that was not kept, and with its rule for `none_now` declines off for those, since that judges a line alone.
Of 1,200 seeds, none broke safety. Three ran out of time while pending sales were still settling, one every ten seconds or so: one in a famine, and two under roles of 3 and 7 claims a second. Lines for any units are still claimed one by one.

**Cost.** Such a basket takes up to three round trips. `Want` has a new variant on the wire. A claim for parties counts in full against the role's limit, also for those that end up on held seats. One with over 4,096 subsets is charged 5 ms of its device's budget, as the dearest with fewer is.

**Tests.** In `baskets::`, `no_line_takes_the_seats_that_a_choosier_one_needs`, `nor_is_a_pending_sale_declined_for_that` and `three_parties_of_one_basket_are_seated_however_they_fit`.
`a_basket_is_sold_just_if_its_tills_seats_and_the_free_ones_can_seat_it` and the two after it draw baskets at random, and `parties_are_placed_just_if_they_can_be` draws rows. The third fix has `however_many_parties_there_are` and `the_largest_basket_of_small_parties_takes_the_very_last_seats`. `however_hard_it_is_to_find_how_they_fit` is expected to fail.
In the device's scripted tests, `a_pending_sale_claims_a_named_seat_before_any_seat_although_that_line_had_no_answer`.

**The end.** The bounded search is deleted, with its tests. A basket whose parties for one item have more than 4,096 subsets is an error at the till, at once, which says to split it. Any twelve parties are within that, and so are 256 of one size, or fifteen each of three sizes.
So every search is exact, and `none_now` is true. A seam refuses such a claim from an older till as it does any that is too large, with `unknown_seat`.
The test is `a_basket_with_too_many_ways_to_seat_its_parties_is_an_error_and_never_none_now`.
