# K31: a far crowd heard `none_now` of an item that was sold out

**Found by** the review of known bugs.

**Cause.** [By design](../decisions/no-check-for-a-crowd.md), a router spared a crowd the check that "sold out" needs.

**Fix.** Every such customer waits for the check. One check still serves all who wait. A crowd hears `none_now` at once only while some unit is not known to be sold, which includes one on a sleeping till.

**Cost.** Far losers wait for the round trips again: 160 ms in the seam's tests. That misses the target of 100 ms. It was not measured in the lab.

**Test.** `all_of_a_far_crowd_hear_sold_out`, which replaces five tests of the old rule.
