# tickets-10, again: a receipt came before its sale's answer

**Found by** its own script, after the fixes of gates and tills.

**How it showed.** Up to 101 of 4,000 pipelined sales with codes had their `received` event first.

**Cause.** By reading, signing had become slower, so the task that announces receipts overtook requests that were awake and had yet to answer.

**Fix.** That task yields to them first.

**Tests.** The script was sound afterwards. No test in the project shows it.
