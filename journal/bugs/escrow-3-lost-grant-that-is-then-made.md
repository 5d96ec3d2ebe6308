# escrow-3: a stolen till could still put frozen units on sale, or make units vanish

**How it showed.** In an attack on [lostcut-6](lostcut-6-frozen-units-freed.md), in the escrow. A tampered till made up a sale on the very grant that its next claim would get, whose number is easy to guess. It then made that claim, and sold it.
The units of the made-up sale were now on no loan, and neither free nor frozen, so no refund or release could reach them. The next audit of the item made them free, even if they had been frozen.

**Cause.** The loan of a lost grant has the key that the real one gets when it is closed, and was overwritten.

**Fix.** A lender that hears of a sale on a lost grant cancels that holder's claims up to that one, as the end of a shift does. An honest holder has started over by then, and claims nothing more.

**Cost.** One small row for each such holder, at each lender.

**Tests.** `forced_tests::no_seat_vanishes_through_a_lost_grant_that_is_then_made` and `nor_is_a_frozen_one_put_on_sale`, in `escrow`. `made_up_lost_grants_lose_no_unit_and_thaw_none` plays such thefts at random, at sites too.
