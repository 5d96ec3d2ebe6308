# turns-5: a console's search or a Node request that panicked was waited for for ever

**How it showed.** By reading every place that starts a task, after [server-2](server-2-unwritable-log.md). No way to bring about such a panic is known.

**Cause.** A search that panicked still counted as running. No other began, and its last findings were shown as the present ones. In the TypeScript SDK, a request that panicked after it had first waited never settled its promise.

**Fix.** Such a search has failed, which the console shows, and it is tried again. Such a request fails with `failed`.

**Cost.** None.

**Tests.** `a_pass_that_panics_has_failed_and_is_no_longer_running` and `a_request_that_panics_is_answered`. Each fails with its guard taken out. They test the two guards.
`a_search_and_an_audit_outlive_their_panics` and `a_tally_outlives_its_panic` test the console's three uses: outside a runtime, its first timer panics. The use in the TypeScript SDK has no test, since it needs Node and a way to panic.
