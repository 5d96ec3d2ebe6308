# tickets-20: a withdrawn seat was "taken" for ever

**How it showed.** A seat was withdrawn for a camera. `add_stock` then said that there were two seats of that label, and customers heard `seat_taken`, though nobody had bought it.

**Fix.** Adding a withdrawn seat frees it in its old place, between its old neighbours. Until then a claim for it hears `none_now`, as for a frozen seat. It is not counted among the units that are out, so the item can still be `sold_out`.
A reason of its own would have been clearer, but a declined sale stores its reason, and older tills could not read that row.

**What the fix opened.** A sale from a lost future, of a seat that is withdrawn now, was left out of the books. Putting that seat back would have sold it twice. Such a sale now waits as that of a lost seat does, and is booked when the seat comes back.

**Tests.** `forced_tests::withdrawn_seats`, in `escrow`.

**After a force.** A seat that only one epoch put back is withdrawn again at the healing, unless it is lent or sold: a merge cannot tell whose word is the later. Adding it once more mends that.
