# numbers-1: a lost seat stayed on sale if the seat in its old place had been withdrawn

**How it showed.** By attacking [rests-1](rests-1-seats-added-again-after-a-lost-cut.md), in a unit test. A lost cut or a restore took the seats B and C, and the grant of B. The operator added C and B, and withdrew C. The sale of B arrived, and B was sold again.

**Cause.** The keeper doubted the added seats only if it had booked the sale on one of them, or if the sale's place was beyond the map. A withdrawn place is neither.

**Fix.** A sale of an added place that is withdrawn freezes the added seats too.

**Cost.** That of rests-1, in one more case.

**Test.** In `escrow`, `a_lost_seat_is_not_sold_again_although_the_seat_in_its_old_place_was_withdrawn`.

**Since then.** A sale [names its seats by their labels](twice-1-seat-added-again.md), so this rule and its cost are gone. The test stays.
