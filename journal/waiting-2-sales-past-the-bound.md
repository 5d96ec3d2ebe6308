# waiting-2: past 20,000 waiting seats, a device's late sales are dropped (open)

**How it shows.** It is what is left of [labels-2](labels-2-honest-sales-dropped.md). One device sells and refunds all of the largest map twice, and sells a seat again. A restore loses the item, but not those sales. When the item is created again and released, that seat is on sale.
A log says that the sale was dropped. If it has a ticket, the audit names it once the seat is added.

**Cause.** Any till can make such sales up, so each device may have only so many waiting for one item. A refund is kept elsewhere, and does not give the room back.

**Not fixed.** We weighed three ways, and built none. A higher bound makes [waiting-4](waiting-4-made-up-single-sales.md) worse. To freeze all new seats of an item that has lost a sale brings back [seats-1](seats-1-new-seats-frozen-unnoticed.md).
For a refund to give room back, waiting sales would have to be found by their grant, which changes their keys.

**Test.** `and_it_can_have_sold_and_refunded_the_map_twice_before`, in `escrow`, is expected to fail.
