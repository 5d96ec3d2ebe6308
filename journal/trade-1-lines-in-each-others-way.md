# trade-1: a basket was refused because one of its lines took another's seat (partly fixed)

**How it showed.** With no fault and twenty free seats, a basket of "any two" and "A0" heard `none_now`, every time. So did "two together" with a named seat, and two parties that fitted only one way. A pending sale was declined for good.

**Cause.** The till claimed all its lines at once, and a seam judges each claim alone. It gave the first line the lowest seats, and the second found its own lent. The simulator never puts one item on two lines.

**Fix.** Of a basket's lines for one item, the till claims named seats first, then parties from the largest down, and then the rest. It already reserved held seats in that order.
A pending sale's turn begins again at each step, or one with several could never be met where grants are slow.

**That was not enough.** A seam gave each party the first run that was long enough, so three of different sizes could be refused although they fitted another way.
A test against a brute-force oracle then found more, all on held seats. "Any two" reserved the seats that a party, still waiting, needed. A party took the middle of a held row that two could have shared, offline too.

**Second fix.** An item's parties are seated all at once or not at all, and "any" reserves nothing before them. One [function](../crates/core/src/rights/parties.rs) places them, for the till on its own seats and for the seam on all.
One claim, `Want::Parties`, carries their sizes. If the first fit fails, it searches the subsets of the parties, which is exact. And a pending sale's line that goes first no longer takes the held seats of a choosier one.

**What is left.** Bin packing has no quick exact answer, and a leader must not be held up. So there is no search past 4,096 subsets. That takes more than twelve parties, or twenty of five sizes. Naming the seats works.

**Under faults.** The simulator was given up to three more lines of one item in every basket, in a change that was not kept, and with its rule for `none_now` declines off for those, since that judges a line alone.
Of 1,200 seeds, none broke safety. Three ran out of time while pending sales were still settling, one every ten seconds or so: one in a famine, and two under roles of 3 and 7 claims a second. Lines for any units are still claimed one by one.

**Cost.** Such a basket takes up to three round trips. `Want` has a new variant on the wire. A claim for parties counts in full against the role's limit, also for those that end up on held seats.

**Tests.** In `baskets::`, `no_line_takes_the_seats_that_a_choosier_one_needs`, `nor_is_a_pending_sale_declined_for_that` and `three_parties_of_one_basket_are_seated_however_they_fit`.
`a_basket_is_sold_just_if_its_tills_seats_and_the_free_ones_can_seat_it` and the two after it draw baskets at random, and `parties_are_placed_just_if_they_can_be` draws rows. `however_many_parties_there_are` is expected to fail.
In the device's scripted tests, `a_pending_sale_claims_a_named_seat_before_any_seat_although_that_line_had_no_answer`.
