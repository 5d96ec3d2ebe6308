# party-2: one claim for parties could hold up a server for a third of a second

The third fix of [trade-2](trade-2-held-neighbours.md) made this ten times worse.

**How it showed.** A claim for 256 parties that fit in no row, which calls all 10,000 seats its own, took 370 ms to judge if each row has one seat, and 26 ms if it has ten. Any device can send one, and is charged 22 ms at most.

**Cause.** For each party, the row of each of the till's own seats was looked up again.

**Fix.** Those seats are cut into runs at the ends of rows once, and each party takes the first that fits, as before. The same claims now take 14 ms and 3 ms.

**Cost.** None.

**Test.** `the_rows_of_a_tills_own_seats_are_not_looked_up_again_for_each_party`, in `escrow`.
