# answers-4: a sale that upgrades had put on many days could not be refunded

**How it showed.** A sale of eight passes had four upgraded, each to 32 other days. Its refund was rejected as 1,049 edits.

**Cause.** The fix of tickets-14 went by the number of lines alone. A sale is for at most 32 days, but each upgrade can add as many.

**Fix.** A refund also writes one row in each book if its lines times its lists come to over 64.

**Cost.** None. That row names each line on each list, so 256 lines on some 380 different days are still too large for one group. The error says so, and such a sale can be refunded by parts.

**Test.** `passes::a_sale_that_upgrades_have_put_on_many_days_can_be_refunded_at_once`.
