# promises-2: a till's own top-up made its sale "none now"

**How it showed.** With no fault and no other customer, an order for nearly all that was free of a tour-wide item was refused as `none_now`, if the till had sold the item before.

**Cause.** The order raised the till's demand, so a top-up left with the claim, and the site lent it from the slice. The basket reserved that grant, but its claim still asked for the whole order.
The keeper found too few, recalled the top-up, which the basket would not let go, and refused.

**Fix.** No top-up of an item leaves while a need for over eight units of it waits. And a claim that is refused after its need has shrunk is made again, for the rest.
A top-up that is held back is no news for `prepare`: a first form counted it as such, and the device spun.

**Cost.** The top-up follows a large order by one round trip.

**Test.** The scene `a_lone_customer_can_buy_all_that_is_left`, with the fail point `top-up-races-own-order`, which takes out both halves. The first half alone is in the scripted test `a_till_does_not_stock_up_for_a_vast_order_that_was_refused`.
