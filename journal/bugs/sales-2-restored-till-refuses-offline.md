# sales-2: a restored till refused offline sales and refunds

**Found by** the check of the fixes.

**How it showed.** Offline, it refused any sale under an id that it knew it had used. The lab's check also saw it refuse refunds of sales that it showed.

**Cause.** The fix of design-4 answered `unavailable` whenever the till could not tell a repeat from a new request.

**Fix.** That part is undone, since such edits may never be refused. Only a void waits for the servers. So an offline restored till can sell a retry, or pay a refund, again. Both are expected failures.

**Test.** `scripts/test-cases sales-2`, and the lab's `two_hosts_run_every_fault_and_their_merged_record_keeps_the_promises`.
