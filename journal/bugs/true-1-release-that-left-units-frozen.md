# true-1: `release-frozen` said that it had released units which stayed frozen

**How it showed.** By reading the runbook beside [escrow-1](escrow-1-scattered-frozen-units.md), and then on processes. A late sale waited at a scattered item. The command said "Released 339999 units" and succeeded, and 9,999 stayed off sale.

**Cause.** A seam passes over the units that a waiting sale may name, and still answers that it is done. The command counted what it had asked for.

**Fix.** It reads the stock again. If any of those units is still frozen after ten seconds, it fails, says how many, and says to run it again.

**Cost.** A second stock report of each scope that had frozen units. If a waiting sale takes every unit that was passed over, those are still counted as released.

**Test.** `a_release_says_so_if_a_waiting_sale_has_kept_units_frozen`, on processes.
