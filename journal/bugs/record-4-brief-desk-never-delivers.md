# record-4: after a restore, a desk that ran briefly delivered nothing

**Found by** the test pass on clients' records.

**How it showed.** After six spells of 15 s online, no server had any of its new sales.

**Cause.** They waited behind a refund, whose 20 s of patience began afresh at each opening.

**Fix.** A device no longer waits after a restore. During [a recovery](../decisions/recovering-from-a-restore.md) every group gets its receipt at once, and each connection skips what is merged.

**Tests.** `recovery::a_refund_has_its_receipt_and_is_shown_to_nobody_until_its_sales_till_is_back`, and the case `record-4`, which also destroys the desk's server.
