# webshop-12: a slow reader got `received` before `settled`

**Found by** the test pass on connectors.

**How it showed.** The receipt came before the event that names its group (promise 31).

**Cause.** Receipts got in between a batch's events while the output was full.

**Fix.** A receipt that covers a settlement waits until its batch has been sent.

**Test.** The case `webshop-12`.
