# Transfers and voids

**A transfer** ends places of a line, and adds a line with the same units. The ending names that line as its heir, in bytes that follow all that format 33 reads. So an old gate sees an upgrade: it voids the old code and admits the new. The audit's `upgrade` scenario checks that on release 0.1.0.
No unit is freed and nothing is paid. It needs format 34, since the old console would take the heir for a second sale.

Rejected: refunding and selling again, which puts the seat on sale in between; and having the seam move the unit to a new grant, which needs a network and a new decision.

**Crossings** are settled by readers, in any order. A refund ends its places in every heir. Of two transfers of a place, the lesser id stands, and the console raises an alarm. A device of format 33 knows neither rule, so [its server works them out for it](crossed-transfers-at-old-gates.md).

**A void** is a refund of the till's last sale, from a memo, so it needs neither a network nor a watch. A server cannot tell which sale was last. A tampered till could void any of its own, and pocket the cash. So the shipped `till` cannot void, and the new role `cashier` can.

**Personal details** of a new holder are in one value of the order book, like the buyer's. None is in a key, a gate list or the ledger.
