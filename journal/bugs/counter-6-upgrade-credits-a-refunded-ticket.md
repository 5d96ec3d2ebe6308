# counter-6: an upgrade credits a ticket that its desk has shown as refunded

**Found by** a second test pass on clients.

**How it showed.** An upgrade waited for its rights. The desk meanwhile showed another desk's refund of the ticket, and then confirmed the upgrade.

**Cause.** The rows that the upgrade had fetched gained only the device's own edits.

**Fix.** Each later read passes its rows on to the orders that are open. Refunds, upgrades and transfers decide by those too.

**Test.** `standings::an_order_that_is_open_has_the_refund_that_its_till_is_shown_meanwhile`.
