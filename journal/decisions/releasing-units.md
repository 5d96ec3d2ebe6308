# Releasing stranded and frozen units

**The problem.** A lost handheld kept its seats for ever: the runbook said to add stock, which fails for a seat that exists. After a restore, items had to be released one at a time, and
meanwhile tills were told "sold out" of units that were only frozen. A hostile review showed both. The options were only reasoned about, except those chosen.

## A lost device

- *The lender freezes the device's loans, and the operator releases those.* A lender sees no sales, so it would need the home's word on what is sold, and a new rule for a sale that turns up later.
- *The home's seam marks the rights as taken back.* A new kind of edit, which did not commute with the device's own hand-back once the right was retired.
- **A host of the home makes the device's own hand-backs for it.** Chosen (`access/release.rs`). No seam learns anything new, it reaches every lender at once, and a later sale is a second use of
  the right, for which there is already an alarm.

What it costs: the alarm also sounds if the device turns up with a *hand-back* of a released unit and its right is retired, which is [orders-1](../bugs/orders-1-release-and-hand-back.md). ([ops-9](../bugs/ops-9-release-at-two-hosts.md) ended the case of a release at two hosts.) And a released unit whose first sale turns
up stays on sale until an operator, told by the alarm, withdraws it.

## A restore

`release-frozen` sends one change for each item, which releases whatever is frozen at that moment. A count taken beforehand would fail whenever a late sale arrived in between.

Frozen units are now refused as `held_by_others`. A reason of their own would have meant a new case in every SDK, for which a till would do just the same: not offer the item now, and try later.
