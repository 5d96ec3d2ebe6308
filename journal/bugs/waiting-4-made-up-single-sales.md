# waiting-4: made-up sales of lost seats take megabytes, and one decision took them all

**How it showed.** By checking the change that [labels-2](labels-2-honest-sales-dropped.md) made to `a_till_that_makes_up_sales_of_lost_seats_fills_only_its_own_row`. That kept its limit of 1.25 MiB, but its sales are of 10,000 seats each, and the bound is now on seats.
In the escrow, 20,000 sales of one seat, each on its own grant, take 2.2 MB in as many rows, or 7.2 MB with a name of 128 bytes. With five such tills the item's creation took 40 MB, and a frame may have 32 MiB. We have not run that on processes.

**Cause.** The bound counted seats and not bytes, and each device had its own. The decision that adds seats hands on every sale that waits for them.

**Fix.** At most 4 MiB [waits for one item](../../crates/escrow/src/lost_seats.rs), from all devices together, so that decision stays under 8 MiB. Each side of a force can keep as much. A shared bound is safe now that a sale beyond it is
[postponed and not dropped](waiting-2-sales-past-the-bound.md): its seat is still frozen as it is added, and later decisions book it. The leader keeps the sum in memory, so no row is new.

**What is left.** The room that they take, which the fix of waiting-2 has made worse: it was 2 to 7 MB for each till and item, and now has no bound but the rate at which a device [may make up grants](cuts-9-made-up-loans.md) and upload.
A leader keeps the key of each postponed sale. It reads an item's in one turn whenever seats are added to it, and a new leader reads them all. They go only once their seats are added.
A seam cannot tell a made-up sale from an honest one, so any bound on the room drops honest sales. That was waiting-2, which sells a seat twice, and is the worse bug.

**Tests.** In `escrow`, `the_creation_of_an_item_fits_a_frame_however_many_tills_have_made_up_its_sales`. `a_till_that_makes_up_sales_of_single_seats_gets_no_more_room` and `nor_does_one_whose_sales_are_postponed` have the old limit, and are expected to fail.

**The ending.** With [sealed rights](../decisions/sealed-rights.md), made-up sales reach a seam only up to their role's `units_max`, at each host. The rest wait in quarantine. The two expected failures fed the seam directly, so they are replaced by `sealed_rights::small_sales_with_no_seal_add_up_to_no_more_than_their_role_may_hold`.
