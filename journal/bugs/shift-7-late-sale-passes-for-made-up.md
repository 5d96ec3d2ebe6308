# shift-7: after a restore, a booked late sale passed for made up

**Found by** the test pass on the operator's tools.

**How it showed.** `ticket_without_stock` accused a till whose released seat the stock counted as sold.

**Cause.** Such a sale is booked under its grant's stand-in. After a restore the audit goes by loans alone, and read only the grant's own.

**Fix.** For a grant from before a restore it reads both, for seats and for counts.

**Cost.** Twice the loans' rows for each such line.

**Tests.** The case `shift-7`, which is of a seat.
