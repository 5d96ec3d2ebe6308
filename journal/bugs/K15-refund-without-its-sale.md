# K15: after a restore, a refund showed without its sale

**Found by** the reading of the known issues. The test pass on clients' records reproduced it.

**How it showed.** The sale's till was switched off. After 20 s the desk delivered its refund, and the site's takings were -4500.

**Cause.** Starting over gives up the cut that stood for a group's causes, and a timer then gave up the wait for them.

**Fix.** A restore opens [a recovery](../decisions/recovering-from-a-restore.md), which shows nothing until every device is back or an operator gives the rest up.

**Tests.** `recovery::a_refund_has_its_receipt_and_is_shown_to_nobody_until_its_sales_till_is_back`, and the scene `nothing_is_shown_until_the_last_till_has_delivered`. The simulator's oracle now judges views after a plain restore as strictly as before it, until its operator gives the flag.
