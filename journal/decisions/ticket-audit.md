# An audit of the tickets against the rights

## The problem
Escrow keeps a unit from being spent twice. But a gate admits by rows that no server can read, and nothing tied those to a spend. A tampered till copied another's order under a name of its own.
An honest supervisor refunded the copy, the seat was sold again, and the gate admitted both tickets, while `seamline status alarms` said `Alarms: 0`. Writing a gate row with no order at all was simpler still.

## Options
These were reasoned about. Only the last was built.

| option | why not |
| --- | --- |
| A role that may create tickets only in a group that spends | It would spend one sticker, and write a hundred seats. |
| A refund frees only what its own sale spent | A right records which units are spent, and not by which group. Recording that adds to every sale's merge, and keeps a right's runs from joining. It would also stop only the copy, and not a ticket with no order. |
| The supervisor checks that the order's author held the right | A tag does not give the holder's id, and a till can copy its own orders. |
| Compare, for each item, the count of valid tickets with the count sold | It names nobody, and needs one cut of every site, which is never to be had while tills sell. |
| Remember each item's units that have a valid ticket | A unit that is refunded and sold again during the pass looks sold twice. |
| **Follow each ticket to its order, its right and its loan** | Chosen. |

The chain is in the header of `crates/console/src/audit/mod.rs`. It runs in the console, by the reads that servers already answered, so a sale costs what it did and the store knows nothing of tickets.
It prevents nothing: an offline gate could not be told in time anyway.

A unit of one *grant* is sold only once, whatever is refunded. So a repeat needs no common cut. The other checks join rows of up to three scopes, and a sale that is being refunded can fail them for a moment. Those sales are read twice more.

Honest devices can break the chain in one way, by a sale of units that were released, or spent before a rollback. That raises `DoubleSpend`, so the audit passes over the units that have.

## What it was tried on
`forged_books.rs` has a forger for each link, and the copied order now raises two alarms. For false alarms, `seamline status alarms` was run by hand within one 40 s run of `scripts/audit tickets`: 564 sales, 167 refunds and 53 upgrades,
under faults of servers and devices. It found no ticket without stock, before that run's restore or after it, and took 0.3 s. The restore's planned second ticket raised only `DoubleSpend`.

## What else reading found
A gate compared a code's item and place with its list, but not its seat. So a till could sell a cheap seat, and sign a code for a dear one. The gate now refuses that, and a scan on trust records the seat.

## Counted units from before a restore
After a restore, the rights from before it are gone. Seats are still checked, by their map and their loans. Counted units at first were not, so a till could make such a grant up and raise no alarm.

Asking for a loan, as for seats, would accuse honest tills: the units may have been added after the backup, and a till that was itself restored cannot tell the seam what its outbox sold.
No row tells their tickets from a forger's. So the audit adds up the units that are on no loan, and raises the alarm when those and the sold ones exceed the item's stock. That is true whoever wrote them.
The objection in the table does not apply: no honest device adds to this sum once it has heard of the restore, so a second count after the books are read stands in for a common cut.

## What it does not do
- A made-up ticket from before a restore raises no alarm while the item has an unsold or frozen unit to cover it. A frozen one may have been sold in the time that was lost, and only a stocktake shows that.
- If a device frees a seat and leaves no row, nothing records who did. The alarm names the ticket's seller, and says that another may be to blame.
- A ticket whose rows are on servers that [are not in step](../bugs/tickets-6-partition-blames-a-till.md) is not judged until they are.
- It remembers a million grants at a time. Each further million is another walk over the orders. It has not been run on books of that size.

## How long an alarm lasts
A flaw counts only if it shows on servers that have caught up with each other. During a partition the far scope is listed as not searched, and all other tickets are still judged.
A refund freezes the units of a grant from before a restore. So **stock without order** then lasts while their item has frozen units, or until the device is discarded.
