# waiting-3: late sales of thousands of seats that had moved were booked slowly

**How it showed.** It was what was left of [labels-1](labels-1-late-sales-held-up.md). Lost seats are added again in other places, and then the sales of one grant arrive one by one. By the leader's budget for heavy returns, 3,000 took 8 s and 10,000 took 95 s.
Until its sale is booked a seat is on sale, although its till has synced. A second sale raises `DoubleSpend`.

**Cause.** A loan lists each seat that has moved, and each sale read and wrote the whole loan.

**Fix.** A late sale of seats that has proved heavy [takes its grant's next sales along](../../crates/escrow/src/returns.rs), from up to 128 rows, and books them as one. The leader's queue is as it was: a row that has gone this way costs nothing when its turn comes.
A sale that repeats a unit, or names a seat that the map lacks, keeps its own turn. By the same budget, the largest map now takes under 3 s. We have not timed that on processes.

**Cost.** Such a sale reads up to 128 more rows, [within a bound in bytes](late-2-large-sales-read-again.md), and is charged for them, even if a tampered till has filled them with other grants' sales. Refunds from such a loan still read it whole, one by one.

**Tests.** In `escrow`, `late_sales_are_not_held_up_although_their_seats_were_added_again_in_another_order`, which was expected to fail, and now tries the largest map too.
`sales_that_are_taken_together_are_each_booked_once_and_on_their_own_grant` checks that the books come out as they did.
