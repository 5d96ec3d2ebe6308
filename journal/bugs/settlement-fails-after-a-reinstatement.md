# A pending sale failed to settle just after its till was reinstated

**Found by** the simulator, in seed 1000000092, once other fixes had changed its timing.

**How it showed.** A pending sale had its units when its till was revoked. Between the reinstatement and the end of the doubt about its rights, `settle` failed as barred. By reading, three such failures would have declined it as `unwritable`.

**Cause.** Rights in doubt are kept from new baskets, and from being spent. A basket that was met already was still offered for settling.

**Fix.** While the rights are in doubt, such a sale lets its units go, and takes another turn after the next cut.

**Test.** `a_pending_sale_that_had_its_units_waits_for_that_cut`, in the scripted device tests.
