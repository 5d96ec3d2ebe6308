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

## Further rules of the books

- **A stamp** is six characters for the device's run, a count within that run, and six for the device. Lines, scans and notes get stamps too, so the shipped roles can let each device create only its own keys. An upgrade's `new_line` and a scan's id guard against retries as a sale's id does.
- **A note** whose sale is unknown or ambiguous is kept under `<id>~/note/…`. A list of orders leaves such notes in an entry of their own if they take over 2 KiB and more than eight sales have the name. An `orders` event then names the sale without its stamp.
- **A tour-wide item's sale** is in the seller's site, so that only three servers apply it. A sale is on a gate list for each of its days.
- **A refund** of more than eight lines, or of several on very many days, writes one `end` row, which names the rest.
- **An upgrade's line** is on the basket's gate lists and on those of its own days. If it has more units than the places that it takes over, the rest get large random numbers. A neighbour's hint does not carry that line. Until a server brings it, a refund of the whole order fails as `unavailable`, and one that names the other lines works.
- **A correction** writes two `pay` rows. A payment for an order of another day or site is also copied to `ledger/<day>/~/<stamp>`, in the paying till's site.
- **A payment's till** is named in a [byline](../../crates/core/src/byline.rs), which the server checks against the till's certificate. A payment with no byline is booked to `~TAG`, after the tag in its key. Takings, exports and alarms look that tag up in the site's enrolments, if the role may read `@home:$device/`. Readers shorten a cashier or a tender of over 64 bytes to its start, `…` and a digest.
- **Empty fields** at the end of a row, or of an order's line, are left out, so a new field costs nothing until it is used.
- **A lost sale** also makes an order `broken` if that has the refund of a lost upgrade. In Rust, `lost_sales` finds such sales among any rows. On the list of a day that only an upgrade is for, it takes a server to tell, unless the gate also watches the sale's own day. Offline, such an entry is merely not `listed`.
- **A transferred line's upgrades** repeat its `holder` in answers, up to 4 MiB in one order. Further ones have an empty `holder`, and `holder_on`.
