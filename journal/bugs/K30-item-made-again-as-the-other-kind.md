# K30: an item that was created again as the other kind was oversold

**Found by** the reading of the known issues: it is what [probe-3](probe-3-counted-sale-takes-a-seat.md) left. The test pass on clients' records reproduced it.

**How it showed.** A restore lost a counted item of 2, of which one was sold. It was created again with two seats, and both sold: three tickets for two places.

**Cause.** A sale with no seats took no seat, and one with seats no counted unit.

**Fix.** Either is a [debt](../decisions/late-sales.md), and takes any free unit. Refusing the creation would not have done, since the sale can arrive afterwards. The audit still names the ticket, which shows the wrong kind of place.

**Tests.** `an_item_that_is_created_again_counts_its_late_sales_whatever_its_kind_and_its_keeper`, in `escrow`.
