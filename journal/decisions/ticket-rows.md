# The rows of a sale

**The problem.** Rows are what the system pays for: each is merged on three servers and sent to every device that watches it. A sale must touch
four books, and whatever a device needs has to be a key prefix in its home: a day's gate list, a stall's orders, or all four parts of a sample.

**The choice.** One row per book per sale, whatever the basket, under `<book>/<day>/<stall>/<id>/`. Later changes are new rows under that prefix. Measured with
`fetch` on a sale of one line, with an 11-byte item name and no customer:

| book | key bytes | value bytes |
| --- | --- | --- |
| orders | 21 | 43 |
| stock | 21 | 23 |
| ledger | 22 | 3 |
| gate list | 29 | 15 |

The rest was reasoned about, not built:

- **A row per line** would multiply the rows by the size of the basket, to simplify refunds, which are rare.
- **A seat map keyed by item and seat** answers "who has 14C?", but a sample of sales is then no prefix, and a tour-wide item's rows would
  be in the scope that every server applies. What is free is already in the seam's row for the item.
- **Counters** for stock and takings are smaller, but two refunds of one line would subtract twice.
- **The spends in the stock row** would save some 20 bytes, but every till would then watch two books to refund offline.
- An upgrade writes eight rows and a return, where five would do if readers inferred the ending from the new line. We kept the plain form, in which an upgrade is exactly a refund plus a sale.

The gate's key repeats the day, which we first left out. A pass sold on Friday for Saturday must still name its order.

Events for gates and tills are worked out from the changed rows alone, without a read, because every gate of a site hears of every sale.

**Measured**, one run each, against `seamline up` on a 32-core machine that was busy with other work:

- One `seamline device --json`, fed 20,000 sales without waiting and watching its orders and gate list, confirmed them in 3.6 s. It had 1.7 MB of private memory
  before, and 47 MB after having 4,096 requests under way.
- `seamline import` of 2 million items in three scopes (a tenth of them seats) took 26 s, check included. The importer peaked at 338 MB, and each server at about 110 MB.
- A second import gave up when the machine stalled for longer than a request waits, so an import now repeats unanswered requests. With all three servers
  paused for 40 s part of the way through, it took 67 s.

**Since then** keys have gained [stamps](ticket-stamps.md), and the ledger's row a till and a time. That page has the new sizes.
