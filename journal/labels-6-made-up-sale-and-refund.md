# labels-6: after a restore, a made-up sale and its refund freeze units with no alarm (open)

**How it shows.** In a restored cluster, a tampered till makes up a sale from before the restore, of released units or of any seats, and refunds it. They are then frozen. `release-frozen` frees them, but no alarm names the till, which can do it again.
It can also have a seat frozen as that is added, by a waiting sale that it then keeps from being booked. Nothing is sold twice.

**Cause.** Whatever comes back from a sale from before a restore is frozen, since lost history may have sold it again. And the audit looks for a missing order only while units are out on their loan.

**Not fixed.** We weighed two ways, and built neither. To put such units back on sale would risk a second sale of those that an honest till has refunded. The audit could instead name a seller whose spends have no order for as long as their units are frozen,
but then the alarm would outlast `release --unordered`, which freezes them too.

**Test.** `a_made_up_sale_and_its_refund_freeze_no_seat_that_is_on_sale`, in `escrow`, is expected to fail.
