# K91: refunded units stay off sale once they are too scattered (open)

**Found by** the review of known bugs, as what was left of [limits-6](limits-6-scattered-refunds.md).

**How it shows.** A refund waits if it would leave over 32,768 gaps in an item's free units, or over 65,536 in a grant of more than 1,048,576 units.

**Cause.** A decision copies an item's free units and writes a loan whole, so both are bounded.

**No new attempt was made, for lack of time.** Two earlier ones failed, and limits-6 has their numbers. What is left to try is to keep a large loan in pages, which changes the merging of epochs, the restore, the reports and the audit.

**Tests.** In `escrow`, `a_refund_is_taken_however_scattered_the_free_units_are` and `every_other_unit_of_a_still_larger_grant_can_be_refunded_and_sold_again` are expected to fail.
