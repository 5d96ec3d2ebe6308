# One rule for late sales, and debts

**The problem.** A sale can arrive after its seam has forgotten the right. A restore and a lost cut each had their own booking, and a release had none. Both bookings dropped a counted sale whose unit was gone.
So servers sold stock that they knew to be sold: [25 of 20](../bugs/record-1-restock-oversells.md), [17 of 10](../bugs/restore-2-counted-item-sold-again.md), and [one seat three times](../bugs/seam-5-released-seat-stays-on-sale.md).

**The choice.** [One function](../../crates/escrow/src/late_sales.rs) books all three. A sale that finds no unit is a [debt](../../crates/escrow/src/debts.rs). The options below were weighed by reading, and only the chosen ones were built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where does a released unit's sale go? | On a loan of a *stand-in* grant, as if that grant were lost. | Back on its own loan. Repeated returns and the merging of forced epochs both rest on a freed unit never being on that loan again. |
| Who tells the lender? | The host that takes the sale, and the home's seam too. | The host alone misses a release that it has not seen. The seam alone may have no leader. |
| How is a debt paid? | A free unit goes on the sale's loan as *moved*, like a seat that has another place. Refunds and audits then need nothing new. | A count of units to keep off sale. Every reader of loans would have had to learn of it. |
| Do frozen units pay? | No. | An absent till may have sold them. With 10 frozen, 5 owed and 10 added again, paying from the frozen ones allows 25 sales of 20. |
| A counted unit that is out again? | Any free unit takes its place. Only if there is none is it out twice, and owed as well. | Always out twice, as before. That left the item with one unit too many on sale. |
| An item of the other kind? | Any free unit. | Refusing its creation, which cannot help if the sale comes later. |

**What went wrong on the way.** The existing property test of made-up sales found three faults in the first version. A refunded debt was paid and then frozen, so a release left a unit frozen. A made-up unit number near 2^64 made a loan that its own seam took for damage. And a debt on a unit that had been on its loan before lost its refund.
Listing every booked unit in a second row failed the test that bounds the reading for a large seat map, so that row is kept only where the loan cannot tell. The simulator judged a counted sale by its unit's number, and failed 3 seeds of 400 until it went by the unit's place.

**Costs.**
- Two new kinds of row, `$debt/` and `$counted/`, from format 35. Below that, late sales are booked as before.
- A host reads a right's row once more for each spend. A new leader reads the rows of all released rights.
- An item's claims and changes wait while word of its sales is queued.
- An item with a debt recalls its idle rights and gathers its slices.
- A till with no seals can now take counted stock that was added after a restore, within its allowance. A stolen till can take stock by selling what it has handed back of a right that is not retired, which raises `DoubleSpend` under its name.
- One loan lists at most 32,768 moved units. Units that pay more of its debt are withdrawn, so the report's stock is lower, and their refund frees nothing.
- The report does not show an unpaid debt. After a restore the alarm for more tickets than stock does.
- The root hands a stock scope about a megabyte of debts in the decision that creates their item. The keeper could lend before any more arrive.

## The rule, case by case

A sale is late after a restore, lost history or a release, or if its till handed the right back and was then put back to an old copy.

| the sale is of | so |
| --- | --- |
| a unit that is free or frozen | That unit counts as sold. |
| a seat that has been lent or sold again | `DoubleSpend` names the seat. It stays off sale until both have given it back. |
| a seat that the map lacks, or that is withdrawn | The seat counts as sold once you add it. |
| a counted unit that is out again after a restore or lost history | `DoubleSpend` is raised, as for a seat, and another unit is frozen until one of the two gives it back. |
| a counted unit that is lost or withdrawn, or is out again after `cluster release` | Any free unit counts as sold in its place. |
| an item that you have created again as the other kind, seats for a count or the reverse | The same. After a restore an alarm names the ticket, since it shows the wrong kind of place. |

If no unit is free for one of the last two, the item has a debt. Sales of lost stock that arrived below format 35 become debts when the cluster is raised, unless that stock had been added again. `release-frozen` leaves one counted unit frozen for each that was sold twice.
