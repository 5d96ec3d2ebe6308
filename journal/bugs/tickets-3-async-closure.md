# tickets-3: half of an async closure was committed

**How it showed.** TypeScript's `spendOrDefer` kept the edits before an `await`, and lost the rest in silence. Python's `spend` with an `async def` sold the units, and wrote no row.

**Cause.** `spendOrDefer` ran the function without the checks of other closures, and Python had no such check.

**Fix.** Both fail with a misuse, and write nothing. TypeScript looks for a `then`, so a promise of another realm counts too. Python also refuses a generator function. Kotlin's compiler allows no suspension there.

**Cost.** None.

**Test.** "an async closure writes nothing, also in spendOrDefer" in `slips.test.ts`, and `test_a_closure_that_does_not_run_at_once_sells_nothing`.
