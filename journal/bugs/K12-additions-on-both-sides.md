# K12: units that both sides of a force added counted once (partly fixed)

**Found by** the review of known bugs.

**How it showed.** 1 + 10 + 10 came to 11.

**Cause.** Both epochs numbered new units from the same place.

**Fix.** From format 35 a forced epoch [skips millions of numbers](../../crates/escrow/src/rival_additions.rs) first, and the old voters' units fill that gap. A request that reached both sides counts once. Adding the overlap at the healing was rejected: both sides may have sold those numbers, so it would oversell.

**Cost.** A forced seam writes a row for each item that it adds to, and one for each addition, which stays.

**Two forces in turn.** Seed 23731000393 lost two regions. The first forced epoch's first addition was lost with the second region, and had been sold from. The next epoch began at the same number and drew the same gap, so two sales had the same units. Each further force now skips eight sizes more, which no earlier epoch can have drawn.

**Left.** An unsold seat that one side put back is withdrawn again: `an_unsold_seat_that_one_side_put_back_stays_on_sale` is expected to fail. Additions still overlap past 4 million units, or if two forces at once draw the same gap, one time in eight. Changes to the cluster were not looked at.

**Tests.** The case `K12`, and `forced_tests::additions` in `escrow`.
