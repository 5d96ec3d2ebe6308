# labels-3: made-up refunds could swell an item's creation without bound, and crowd out honest ones

**How it showed.** By attacking the fix of [twice-1](twice-1-seat-added-again.md), in the escrow. After 500 made-up refunds of an item that did not exist yet, the decision that created it took 6 MB. That takes no restore, and raises no alarm.
And after 200 in an honest till's name, a real refund of that till's lost sale was dropped, so its seat stayed sold.

**Cause.** Refunds of a missing item waited in one row for each holder, and the creation posted them all again. But any device that may refund can name any holder.

**Fix.** Those rows are gone. Such a refund is kept by its grant, [as one that finds no loan is](lostcut-7-early-refund-on-a-lost-grant.md), and is read only when a sale on that grant is booked. A stock scope reads the root's row too.

**Cost.** The root's row stays, like those of [bounds-4](bounds-4-repeated-refunds.md).

**Tests.** `made_up_refunds_of_an_item_that_is_yet_to_come_do_not_swell_its_creation` and `nor_do_they_crowd_out_an_honest_refund`, in `escrow`.
