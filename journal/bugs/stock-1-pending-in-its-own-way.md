# stock-1: a pending sale never ended, with its seats free

**How it showed.** A pending sale wanted the last unit of each of two items. Each try got one line, and was refused the other as contested. It cost 328 decisions in two minutes.

**Cause.** Handing a unit back makes it contested for a second, and the sale tried again after half a second. So it was always in its own way.

**Fix.** The pause doubles, up to 16 s, whenever another line fails than the last time. A sale that only waits for one seam keeps the old pace.

**Cost.** Such a sale settles some seconds later than it might.

**Test.** `a_pending_sale_settles_although_each_unit_that_it_hands_back_is_contested_for_a_second`, in the device's `scripted/stock.rs`.
