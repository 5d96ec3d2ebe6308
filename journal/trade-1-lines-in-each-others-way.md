# trade-1: a basket was refused because one of its lines took another's seat (partly fixed)

**How it showed.** With no fault and twenty free seats, a basket of "any two" and "A0" heard `none_now`, every time. So did "two together" with a named seat, and two parties that fitted only one way. A pending sale was declined for good.

**Cause.** The till claimed all its lines at once, and a seam judges each claim alone. It gave the first line the lowest seats, and the second found its own lent. The simulator never puts one item on two lines.

**Fix.** Of a basket's lines for one item, the till claims named seats first, then parties from the largest down, and then the rest. It already reserved held seats in that order.
A pending sale's turn begins again at each step, or one with several could never be met where grants are slow.

**What is left.** A seam gives each party the first run of seats that is long enough. That seats any two parties that can be seated, and any number of one size. Three or more of different sizes may be refused although they would fit another way.
To find that way is bin packing, over seats that only the seam knows, so a claim would have to carry the whole basket. Naming the seats works.

**Cost.** Such a basket takes a round trip for each step. No other basket changes.

**Tests.** In `baskets::`, `no_line_takes_the_seats_that_a_choosier_one_needs` and `nor_is_a_pending_sale_declined_for_that`. `three_parties_of_one_basket_are_seated_however_they_fit` is expected to fail.
In the device's scripted tests, `a_pending_sale_claims_a_named_seat_before_any_seat_although_that_line_had_no_answer`.
