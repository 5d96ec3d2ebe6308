# late-1: a postponed sale that could never be booked froze its seat, and nothing showed why

**How it showed.** By attacking the fix of [waiting-2](waiting-2-sales-past-the-bound.md), in the escrow. A tampered till uses up its room for waiting sales. Then it makes up a sale of a seat of an item that is yet to come, with a number that no map has.
The item's creation froze that seat, the sale was never booked, and the seat stayed off sale with no loan for an audit to name. That needed no restore.

**Cause.** The decision that adds seats passes over waiting sales that cannot be booked, but it froze every seat that a postponed one named.

**Fix.** [Both kinds](../../crates/escrow/src/lost_seats.rs) go through the same check.

**Cost.** That decision reads the loan of each grant that has a postponed sale of the new seats. A till that sells one unit as two seats can still have both frozen and only one booked, but that uses its right twice.

**Test.** `but_one_that_can_never_be_booked_freezes_no_seat`, in `escrow`.
