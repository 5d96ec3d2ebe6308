# limits-11: a sold seat that a restore has lost is sold again if it is added again (open)

**How it shows.** A seat is added after a backup, or after a lender's [old rows](keeping-4-old-lender.md), and is sold. The restored cluster has the sale, from an outbox or from the site's books, but not the seat.
The audit raises `TicketWithoutStock`. If the operator adds the seat again, it is free, and gets a second ticket. The runbook says to add only what is unsold, but the store has the sale, and could refuse.

**Cause.** A spend names a seat by its place in the map. The label was in the right and in the map, and both are lost. So the seam has nothing to book the sale on, and drops it.
For the same reason, a late sale marks the wrong seat as sold if other seats have taken that place. And with old rows, a unit whose refund is lost with its lender counts as sold for good.

**Why it is open.** Two fixes were weighed, and neither was built.

- Keep the sale until the map is long enough. That is right only if the seats are added again in their old order. If not, it takes an unsold seat off sale, and still sells this one twice.
- Have each spend carry its labels, and the seam keep those that it lacks. That would mend it, and changes every sale's encoding.

**Test.** `forced_tests::a_sold_seat_that_a_restore_lost_is_not_sold_again_once_it_is_added_again`, in `escrow`, is expected to fail.
