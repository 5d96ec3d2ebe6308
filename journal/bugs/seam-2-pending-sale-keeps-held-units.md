# seam-2: a pending sale kept a till's units from its customers

**Found by** the test pass on stock.

**How it showed.** With the item's seam down, a pending party of 12 had the till's 10 seats for nine tenths of the time. Customers for one seat heard `unavailable`.

**Cause.** A turn reserves what the till holds, while it waits for the rest.

**Fix.** A customer or a hold that lacks units ends the turn of any waiting pending sale that has such units of the till's stock. That sale tries again after its usual pause. What was granted only for it is no reason to displace it.

**Tests.** Its case in `testing/cases/test_stock.py`, and `a_pending_sale_that_waits_gives_the_tills_units_up_for_a_customer` in `own_units.rs` of the scripted device tests.
