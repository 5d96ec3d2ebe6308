# limits-6: refunded units stayed sold once a loan was in 65,536 runs (partly fixed)

**How it showed.** A refund that would have split its loan into more runs than that was removed, with a line in the log. It takes one grant of over 131,000 units, with every other one refunded.

**Cause.** The bound keeps a loan's row small, and the return was simply dropped. So was a refund that waited for its sale, past the same bound.

**Fix.** Such a return is postponed, as one is while an item's free units are too scattered. Its row stays, and it is tried again whenever its loan changes, or a new leader begins. A return that adds no run is always taken.
The same now holds for an item's free units, where even a refund that joined them up [used to wait](cuts-9-made-up-loans.md).

A loan now also encodes each run by its distance from the last, so returns cannot add more bytes to it than its grant has units. They may add 1 MiB, which is about what 65,536 runs could take before. So no refund of a grant of up to 1,048,576 units waits for its loan.

**Still open.** The bound itself, for a larger grant. `tests::every_other_unit_of_a_still_larger_grant_can_be_refunded_and_sold_again` is expected to fail.
So is `a_refund_is_taken_however_scattered_the_free_units_are`, for the bound on an item's free units.

- No encoding removes it. A refund must free a unit once, so the seam must remember which units are back, and that takes a bit for each.
- We built a cap on grants: the seam judges the whole claim, but lends at most 1,048,576 units, and the till claims the rest. On real processes over loopback, a sale of 32 times that took 0.4 s and one of 256 times took 3 s, where each had taken 0.01 s.
  One of 2,048 times was refused as `unavailable` after 4 s, with all of it in stock. That meets every such sale, and the bug only one with half a million separate gaps, so it was taken out.
  Several grants in one decision would save the round trips. But a claim has one open loan, and a sale's row names each grant, so that only moves the bound.
- We took both bounds away, and left such refunds to the budget for large loans. Both expected failures then pass. But a decision copies the free units and writes the loan whole, and a budget only spaces decisions out.
  After a till had refunded every other unit, the return of one more took 24 ms at 262,144 runs, 159 ms at a million and 573 ms at two million, in a decision of 4 MB. The next large claim got a right of 8.8 MB, in more runs than a group may use.
  So one tampered till could stop every sale of its scope, which is worse than refunds that wait. The attempt and its undoing are both in the history, under this bug's name.
- A full fix is to keep a large loan in pages, and to read only those that a return names. That has not been tried: the merging of two epochs' loans, the restore, the reports and the audit of the books all take a loan to be one row.

**Cost.** The waiting rows, which are retried within the budget for large loans. The format of a loan changes. The largest loan has eight times the runs, so one return of it holds its leader up for about as much longer.

**Tests.** In `escrow`: `tests::every_other_unit_of_a_huge_grant_can_be_refunded_and_sold_again`, `every_other_unit_of_a_grant_of_a_million_can_be_refunded_and_sold_again`, and `refunds_of_every_other_unit_wait_until_grants_have_made_room_for_them`, which now begins at the new bound.
And `a_refund_that_joins_scattered_free_units_does_not_wait_for_them_to_be_sold`.
