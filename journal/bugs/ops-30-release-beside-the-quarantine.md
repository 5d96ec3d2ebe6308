# ops-30: `release-frozen` put a seat on sale whose sale waited in quarantine

**How it showed.** After a restore, a revoked till's sale of 1A was in quarantine, so 1A was frozen and not sold. The command released it, and accepting the sale then gave the seat two tickets.

**Cause.** Its warning told the operator to look at the quarantine, and the command did not look.

**Fix.** It reads every quarantine first. It releases nothing if a group that may yet be accepted spends one of the chosen items, or if a home has no host to ask. It goes by items and not by units, since a late sale names its seats by label.

**Test.** `unsafe_commands::frozen_units_are_not_released_while_a_sale_of_their_item_waits_in_quarantine`.
