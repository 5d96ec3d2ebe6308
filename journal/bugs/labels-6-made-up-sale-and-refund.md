# labels-6: after a restore, a made-up sale and its refund freeze units with no alarm

**How it shows.** In a restored cluster, a tampered till makes up a sale from before the restore, of released units or of any seats, and refunds it. They are then frozen. `release-frozen` frees them, but no alarm named the till, which can do it again.
It can also have a seat frozen as that is added, by a waiting sale that it then keeps from being booked. Nothing is sold twice.

**Cause.** Whatever comes back from a sale from before a restore is frozen, since lost history may have sold it again. And the audit looked for a missing order only while units were out on their loan.

**Fix.** The audit raises **stock without order** for such a spend while any units of its item are frozen, whether or not it is on a loan. A refund does not remove an order, so an honest till's refunded sale is not named.
It goes by what the right shows as spent, since a second use may be an honest hand-back. The alarm ends when the units are released, or the till is discarded. So it does not outlast `release --unordered`, which freezes them too.

**What is left.** The units are still frozen. A till that also writes the order and its refund makes the very calls of an honest one, as with [an order for nobody](hostile-5-sold-to-nobody.md), and no alarm may accuse that. Nor is a role judged that need not write orders.
A refund could instead put back on sale just those units that their sale had found on sale. The loan does not say which those were, so that takes a new stored row, which a force would have to merge.
It was not built: it is too risky for the time left, since a mistake there sells a unit twice, and this bug only keeps one off sale.

**Cost.** After a restore, the audit reads the item of each such spend. If somebody has removed the order of a refunded sale from before the restore, its till is named while that item has frozen units, as it already was for an unrefunded one. No encoding changes.

**Tests.** `off_sale::a_till_that_freezes_units_by_a_made_up_sale_and_its_refund_is_named_and_no_other`. `a_made_up_sale_and_its_refund_freeze_no_seat_that_is_on_sale`, in `escrow`, is expected to fail.

**The ending.** With [sealed rights](../decisions/sealed-rights.md), such a sale goes into quarantine with its refund, if its till has ever sold on a link with seals, or enrolled after the restore. A till that has only spoken format 33 can still do it, for no more units than its role may hold, and the audit names it. The seam cannot tell, so its expected failure is replaced by `sealed_rights::after_a_restore_no_sale_without_a_seal_is_taken_from_a_till_that_had_seals_or_was_not_there`.

The expected failure has since been put back, since the behaviour stayed: see [K44](K44-unsealed-sales-are-booked.md).
