# stock-16: a very scattered right could not be handed back or refunded

**How it showed.** A grant in 32,768 runs could not be handed back, and so the shift could not end. A refund of as many runs was rejected too.

**Cause.** One return named all the units, which is more than a value may hold.

**Fix.** Hand-backs and refunds are made in parts of 4,096 runs. Only the last part of a hand-back closes the grant. A refund's parts are in one group, so it is still all or nothing, and still within a group's 512 KiB.

**Cost.** None.

**Test.** `a_very_scattered_right_is_handed_back_in_parts_of_which_the_last_closes_it` and `a_very_scattered_sale_can_be_refunded`, in the device's `scripted/stock.rs`.
