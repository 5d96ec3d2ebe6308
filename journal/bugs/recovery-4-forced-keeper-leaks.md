# recovery-4: a forced keeper leaked units, and could lose its seat map

**How it showed.** Seats that went back to the old voters counted as sold for good. If the old voters added seats, every seat of the item was unknown. A refund that only they acted on was lost.

**Cause.** The audit began from the forced epoch's free units and numbering. And an epoch that takes back a loan's last unit removes its version, so the other epoch's version stood alone.

**Fix.**

- An item keeps the set of its withdrawn units. The audit takes the union, and all else that either epoch numbered is free unless it is out or frozen. If a counted unit that the forced seam withdrew turns out to be lent, a free one goes in its place.
- The two seat maps are merged. If they give one number to different seats, the forced seam's move to the end, provided that they are all free. Otherwise the old voters' do, and are frozen.
- An emptied loan shows in its right, which is retired. If that is in the seam's own scope, the audit reads it. If not, it asks the holder's home, which answers as it does for a refund.
  It asks only about loans that both epochs knew, and that have a unit which is also somewhere else. Keeping every empty loan would have cost a row for each grant in every cluster, since old voters do not know that they are overruled.

The simulator never forced a seam with items of its own during a partition. Its new theme, Usurping, does. That found [restoring-1](restoring-1-recall-hides-retirement.md), and that the epochs can also share a loan which was made after the forcing.

**Cost.** The format changes: an item has its withdrawn units, and the last overruled decision that was audited. Until a home has answered, a unit of an emptied loan may be listed as out twice.

**Tests.** `forced_tests` in `escrow`, one of which plays random trade on both sides, and the fail point `overruled-refund-lost`.

## Different seats under one number

Both sides added different seats, and both lent some. The old voters' loan kept its number, which in the merged map was a seat of the forced seam's. That seat stayed off sale, or was listed as out twice.
A later withdrawal by the old voters took the wrong seat too.

A loan cannot be renumbered, since the right, the ticket and any refund all carry its numbers. So it keeps them, and has beside them the place that each moved seat has in the merged map (`Loan::moved`). Whatever compares a loan with its item goes by those.
The audit works them out by label, from the map of the epoch that wrote the loan. It keeps each such map, since loans can turn up long after it.

The old voters' unsold seats are still frozen until an operator releases them. That also covers an epoch which added no seats but lent another overruled epoch's, since its map is not known. Such a loan keeps its numbers, as before.

**Cost.** The format changes: one more byte in every loan. A forced seam keeps a copy of each overruled epoch's map of an item, until a restore, and reads them in each audit of that item.

**Tests.** `a_seat_is_on_sale_although_the_old_voters_sold_another_under_its_number`, `two_seats_that_were_lent_under_one_number_each_come_back_by_their_own_return` and `a_late_sale_under_an_old_number_is_of_the_seat_that_was_lent`.
The random test of three epochs now also requires that just the unsold seats are on sale after a release. `after_two_forces_just_the_seats_with_no_ticket_can_be_released_and_sold` adds refunds.
