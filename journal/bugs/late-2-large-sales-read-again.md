# late-2: each small made-up sale could have 64 MB of postponed ones read again

**How it showed.** By attacking the fix of [waiting-3](waiting-3-moved-seats-booked-slowly.md), in the escrow. A tampered till leaves 16 postponed sales of 480 KB on one grant. One sale of 200 seats on that grant then read 7.7 MB.
With 128 of them it would be some 64 MB in one turn, which is half a minute of the budget that all heavy grants share, and the till could repeat that for a kilobyte or two. We have not run that on processes.

**Cause.** A heavy sale looked at its grant's next 128 rows, however large. Since [waiting-2](waiting-2-sales-past-the-bound.md), such rows can stay for good.

**Fix.** It [reads them one by one](../../crates/escrow/src/returns.rs), and stops after 64 KiB. That is more than 128 sales of single seats take.

**Cost.** One seek for each row. The last row may still be as large as a group, which is about what a large loan costs.

**Test.** `a_small_sale_does_not_read_all_the_large_ones_that_are_postponed_beside_it`, in `escrow`.
