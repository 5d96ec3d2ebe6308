# keeping-4: a sale counts as frozen if its lender is restored from old rows

**How it showed.** A stock scope was restored from [set-aside rows](deletions-4-last-host.md). The site's books had 30 sales of an item, and `stock` said 21 sold and the rest frozen.
After `release-frozen` the other nine sold again, with no alarm.

**Cause.** A restore asked only the lender which units were out, and what it had lent or dealt after its last host went away was lost. The site's sales were not, so the backup was not of one cut.

**Fix.** A restore now goes by the sites too.

- A keeper freezes no unit that is on a site's closed loan, even if its own rows say that the unit is free. [stock-23](stock-23-frozen-although-sold.md) needs the same.
- A right whose grant is numbered after its lender's last known decision has its spends counted as sold, the latest grant first. Only frozen units are taken, so a unit that was refunded and sold again raises no alarm.

We first thought that a right is removed once it is used up, so that this would find only some sales. It is removed only once all its units are *back*, so every sale that stands has one.
A backup of one cut has no such right.

**Cost.** A restore reads the key of every right. A right does not say which of its sales were refunded, and the lender's note of that is lost. So if part of such a grant was refunded and not sold again, it counts as sold, and cannot be released.
A sale whose own site's rows are old is lost, as any after a backup is, and its units are frozen.
Stock that was added since the lender's rows is lost with them. Its sales raise `TicketWithoutStock`, and do not come off that stock if it is added again. Sold seats that are added again [count as sold](twice-1-seat-added-again.md).

**Test.** `a_sale_counts_as_sold_although_its_lender_is_restored_from_old_rows`, on processes. Without the fix it found no seat sold, and 446 of 900 caps.
