# seam-12: a pending sale was declined while its own till held the units

**Found by** the test pass on stock.

**How it showed.** A till held all 10 passes. A pending party of 12 took them for its turn, and a pending sale of one was declined as `none_now`.

**Cause.** Units that a basket or a reservation let go were offered to no basket that was waiting.

**Fix.** Both free their units through `Till::free`. The baskets that wait get those at the next poll, and before any refusal is taken.

**Tests.** Its case in `testing/cases/test_stock.py`, and `a_basket_that_waits_gets_the_units_that_its_till_lets_go` in `own_units.rs` of the scripted device tests.
