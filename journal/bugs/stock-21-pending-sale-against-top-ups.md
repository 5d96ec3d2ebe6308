# stock-21: a pending sale never ended, because tills stocked up between its turns

**How it showed.** A pending sale wanted all that was left of two or more items, and other tills had forecasts for them, over links of 150 to 400 ms each way. In the simulator it was still pending after ten minutes, with nothing sold.

**Cause.** Two fixes together. Each line needed a recall, and a slow recall ends the turn. Since [stock-1](stock-1-pending-in-its-own-way.md) the sale then pauses for up to 16 s,
and since [stock-8](stock-8-recall-ends-top-ups.md) the other tills take their units back within 3 s. So every line needed a recall again at every turn.

**Fix.** A sale pauses for long only just after its failing line has changed. Once that has happened twice, a turn goes on when a line is put off, and the claim is sent again each second. And when a seam puts a pending sale off from free units, so that customers go first,
no till stocks up on them for 1.5 s.

**Cost.** Such a sale keeps its other lines from customers for a whole turn, as every sale does in its first. A top-up of an item that has just run out can be refused, and is sent again.
With `offer_interval_ms` at 400 or more, customers go first for longer than a turn lasts, and the sale still ends: `so_it_does_however_long_customers_go_first`.

**Test.** The scene `a_pending_sale_ends_although_tills_stock_up_again_between_its_turns`. `no_till_stocks_up_on_units_that_a_pending_sale_was_put_off_from`, in `seam/src/tests/availability.rs`.
`a_line_that_is_put_off_twice_in_a_row_…`, in the device's `scripted/stock.rs`.
