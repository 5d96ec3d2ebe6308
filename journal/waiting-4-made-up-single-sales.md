# waiting-4: made-up sales of single seats take megabytes, and one decision takes them all (open)

**How it shows.** By checking the change that [labels-2](labels-2-honest-sales-dropped.md) made to `a_till_that_makes_up_sales_of_lost_seats_fills_only_its_own_row`. That kept its limit of 1.25 MiB, but its sales are of 10,000 seats each, and the bound is now on seats.
In the escrow, 20,000 sales of one seat, each on its own grant, take 2.2 MB in as many rows, and the item's creation takes 3.1 MB. With a name of 128 bytes they take 7.2 MB, and the creation 8.2 MB.
Each tampered till that knows the item's labels can add as much, so four to eleven can make a decision larger than the 32 MiB of a frame. We have not run that on processes. Before, a till could have 1 MiB waiting, so it took more of them.

**Cause.** The bound counts seats and not bytes, and the decision that adds seats hands on every sale that waits for them.

**Not fixed.** A bound of 1 MiB is what dropped honest sales, which was worse. The decision could only freeze the seats, and leave their sales to later ones. But a release must then pass over those seats, and a new leader must go on with them. We have not built that.

**Tests.** `a_till_that_makes_up_sales_of_single_seats_gets_no_more_room`, in `escrow`, has the old limit and is expected to fail. The older test counts its rows again.
