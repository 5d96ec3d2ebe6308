# second-3: a customer was refused for the held seats of the party ahead

**How it showed.** With no fault, two rows of four each had three held seats and a free one. Two parties of four asked at once, at one till or at two on one server.
One of them heard `none_now` in 31 rounds of 40, although both fitted.

**Cause.** A router refuses a claim if those ahead of it speak for all that is within reach. Since [trade-2](trade-2-held-neighbours.md) a claim for parties also counts on its till's own seats,
but it was tallied at its full size. So a claim for one free seat spoke for four.

**Fix.** It is tallied at the fewest seats that could meet it, as it already was when it was itself judged.

**Cost.** Near the end of an item, some claims that a router used to refuse are now refused by the leader.

**Test.** `baskets::nobody_is_refused_for_the_held_seats_of_a_party_ahead`.
