# rests-5: a salvaged till's sold seat stayed on sale if its outbox went through quarantine

**How it showed.** By reading [rests-4](rests-4-accepted-sale-not-counted.md), and then on real processes. A till's grant was lost with a cut. The till was salvaged, and was revoked when it uploaded its sale.
The operator accepted that, and the seat stayed free. The till was said to have spent twice.

**Cause.** A lender is told of a sale whose right is missing only if the group is late or its device [was salvaged](stranded-1-honest-till-spent-twice.md). Only the session knew of the salvage, and an acceptance comes after it.

**Fix.** A run's row in quarantine says so, and an accepted group is then taken as it would have been from the till.

**Cost.** The format changes: one more byte in that row. Such a till's use of a right that was released and retired now raises `LostHistory` and takes its units off sale, like any salvaged till's. It raises `DoubleSpend` only if they have been lent again.

**Test.** On real processes, `a_salvaged_tills_sale_on_a_lost_grant_comes_off_sale_when_it_is_accepted_from_quarantine`.
