# labels-2: an honest device's sales of lost seats could be dropped

**How it showed.** By attacking the fix of [twice-1](twice-1-seat-added-again.md), in the escrow. One device had sold each of 10,000 seats on its own grant, as a web shop does. A restore lost the item, whose name had 128 bytes. When it was created again, 3,901 sold seats were on sale. Only a log had said so.

**Cause.** A device could have 1 MiB of sales waiting for one item, and each spells the item's name out.

**Fix.** The bound is now on seats: 20,000 for each device and item, which is the largest map twice over. A row counts them.

**Cost.** Past that a sale was still dropped, with a line in the log, until [waiting-2](waiting-2-sales-past-the-bound.md) was fixed.

**Tests.** `one_device_can_have_sold_all_of_a_lost_map_whatever_its_item_is_called`, in `escrow`. `a_till_that_makes_up_sales_of_lost_seats_fills_only_its_own_row` keeps its limit of bytes, which is now on all the rows together.
