# seam-10: an `on_demand` item stayed on tills

**Found by** the test pass on stock.

**How it showed.** A till that had heard of the change kept its 90 units, and sold them offline.

**Cause.** The switch only refused new loans.

**Fix.** A till that sees the switch hands back what top-ups brought. The item's seam also recalls those loans as the switch comes on, which reaches older tills and those that do not watch that catalog. Holds stay, by promise 51.

**Left.** If the seam has no leader just then, a till that does not watch the catalog keeps its units until a customer elsewhere needs them.

**Tests.** Its case in `testing/cases/test_stock.py`, and `an_item_that_is_made_on_demand_goes_back_but_for_a_firm_hold` in `own_units.rs` of the scripted device tests. A second case has another site's till.
