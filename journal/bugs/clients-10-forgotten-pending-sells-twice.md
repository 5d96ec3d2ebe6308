# clients-10: `forget_day` forgets a pending sale

**Found by** the test pass on clients.

**How it showed.** After `forget_day`, a pending sale and its retry were both confirmed.

**Cause.** The pending sale's memo went with the day's.

**Fix.** `forget_day` keeps the names of sales that are still pending or reserved.

**Test.** `standings::pending_and_abandoned`.
