# Archiving a day, and erasing a customer

**The problem.** Neither could be done. Removing one order's row made the sale unrefundable and accused its till. Removing a day of 30,900 sales raised 300 alarms, and blanked them all in a follower of the stream.

## Erasing

| option | why not |
| --- | --- |
| A row of its own for the details, with a salted hash in the fingerprint. This was the plan. | A till of 0.1.0 would show no customer for a new till's sale. Roles that are already loaded may not create that key. Every sale would gain a row. And orders, kept groups, pending rows and transfers of format 33 would still need a second mechanism. |
| Write the order again without the customer. | After a restore the new order could come before the rest of its sale, which is half a group. The till's kept group would still have the name. |
| **Blank the text in place.** | Chosen. It costs a sale nothing, and serves both formats. It leaves the fields' lengths. |

A blanked group has another fingerprint, and no device can work out the old one. So the till shows the group to its server once, and gets a voucher that has the old fingerprint, encrypted.
The voucher also repeats the erasure. Otherwise a host with the original and a host with the blanked copy would have equal marks and different rows.

Letting a role blank any byte of an order would have let it destroy a sale's lines. So hosts know where the people are in an order's row. That is a second exception to "servers read no values".

RocksDB's tiers can only be rewritten whole, so a request waits a second for each 4 MiB. Logs are not rewritten, since their batches are what peers compare and repair from.

## Archiving

A day leaves by ordinary removals of the versions that are in the file. A range deletion would be far quicker, but would not commute with a late sale.
Adding each lot's payments to a counter would count twice if a killed run's last group arrived after its repeat. So totals are running totals of the file, and the greatest wins.

`cargo bench --workspace --bench archive`, a million sales with no stock limit, three servers with disks in memory, on a machine with four times as much work as cores:

| | before | during | after |
| --- | --- | --- | --- |
| a live till's tap to receipt, p50 and p99 | 3 and 16 ms | 17 and 86 ms | 5 and 20 ms |
| a server's state | 68 MB | | 5.5 MB |

It took 340 s and 49 MB of memory, and the file has 27 MB. Sales of limited stock would also leave their rights and loans, which was not measured.

## What was guessed wrong

- The merge dropped a group's voucher before it took the fingerprint, so the first restore accused the till after all.
- The first marker in the ledger read as a payment of nothing, in 0.1.0 too. It now has a key that no release takes for one.
- A gate's list of a million sales was too small for the first threshold at which a device's file shrinks.
- See also [erasing-1](../bugs/erasing-1-quarantine.md), [erasing-2](../bugs/erasing-2-stored-tail.md) and [archiving-1](../bugs/archiving-1-absent-sales.md).
