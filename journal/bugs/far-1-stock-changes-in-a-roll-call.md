# far-1: a seat that was created again during a roll call sold twice

**Found by** a model's test of regions.

**How it showed.** A desk created seats in a region's last moments, and a till sold one and went offline. While `give-up-region` waited for that till, the operator imported the lost item again, and another till sold the same seat. No flag was given.

**Cause.** The roll call refused only releases. The freeze covers the units that the surviving books show, and those had never heard of the item.

**Fix.** The leader of a seam that was forced asks its own cut (`Current::stock_bar`). While the roll call awaits its scope, it refuses every change to stock with `NotYet`, which uses up no idempotency key. A request that was decided before gets its old answer.

**The same mistake, a moment later.** The roll call ends once the groups that others may have seen are merged. A sale that a till made offline, on a lost right, is not among those, and may be behind a long backlog. So the leader also leaves changes unanswered while any host's parking notice for a home on the roll is left.

**Tests.** The case `far-1`. In `last_orders.rs`, `a_lost_change_to_stock_is_not_made_again_before_its_sales_are_back` and `lost_seats_are_not_created_again_while_their_sale_is_parked`, each with its fail point.
