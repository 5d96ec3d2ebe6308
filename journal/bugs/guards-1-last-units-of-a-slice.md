# guards-1: a site that was cut off refused a sale that its own slice covered

**How it showed.** With an item's keeper out of reach and the site's slice nearly sold, a customer waited 4 s and heard `unavailable`. Asking again sold at once.
The process test `a_site_sells_all_its_slice_while_the_stock_scopes_region_is_cut_off` failed now and then for it.

**Cause.** The till's own top-up was on its way, so the slice was short for a moment and passed the claim on to the keeper. Every later copy of the claim went to the keeper too,
and still asked for the whole order after the top-up had met part of it.

**Fix.** A copy that is sent again tries the slice again (`seam/src/routers.rs`). A claim whose need has shrunk is replaced by one for the rest (`wallet/rights/till.rs`).
If the slice refuses again, the copy joins the one that is with the keeper. Judged afresh, it could be refused for the units that its own first copy has asked for.

**Cost.** Such a customer still waits a second. A claim that waits that long at a keeper that is only slow may be granted by both seams, and one grant is handed back.

**Test.** The scene `a_site_that_is_cut_off_from_the_keeper_sells_its_slice_to_the_end`, with the fail points `claim-stays-with-keeper` and `claim-never-shrinks`.

**A second way.** Once a server refused at once what only a cut-off keeper could meet, it also refused a claim for units that it had just lent to the same till, whose earlier claim another grant had met. The same scene found that when the simulator's timing changed. A till with an open loan of the slice now waits.
