# limits-6: refunded units stayed sold once a loan was in 65,536 runs

**How it showed.** A refund that would have split its loan into more runs than that was removed, with a line in the log. It takes one grant of over 131,000 units, with every other one refunded.

**Cause.** The bound keeps a loan's row small, and the return was simply dropped. So was a refund that waited for its sale, past the same bound.

**Fix.** Such a return is postponed, as one is while an item's free units are too scattered. Its row stays, and it is tried again whenever its loan changes, or a new leader begins. A return that adds no run is always taken.

**Still open.** The bound itself. The units stay off sale for as long as the loan would be in more runs than that. With no bound, one device could make a row too large for any frame.
A full fix is to keep a large loan in pages, as an item is. That has not been tried: the merging of two epochs' loans, the restore, the reports and the audit of the books all take a loan to be one row.
`tests::every_other_unit_of_a_huge_grant_can_be_refunded_and_sold_again` is expected to fail.

**Cost.** The waiting rows, which are retried within the budget for large loans.

**Test.** `tests::refunds_of_every_other_unit_wait_until_grants_have_made_room_for_them` in `escrow`. It used to require that the refund was gone. It now requires that it is kept, and acted on.
