# questions-1: a refund of a visible sale timed out

**Found by** seed 910916 of the check of clients' records.

**How it showed.** It failed as `unavailable` after its `timeout_ms` (promise 10).

**Cause.** The limit also covered the waits that a till can do without, such as a restored till's for its past.

**Fix.** It covers only the fetch of an order that the till does not watch.

**Test.** The case `questions-1`.
