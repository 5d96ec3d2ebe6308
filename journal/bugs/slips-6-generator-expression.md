# slips-6: in Python, a closure that returned its edits as a generator expression sold without them

**How it showed.** `lambda tx, spent: (tx.put(…) for it in spent)` sold the units, and wrote nothing.

**Cause.** [tickets-3](tickets-3-async-closure.md) lets a generator expression pass, as a lazy result.

**Fix.** One that has yet to use the transaction is a `Misuse`. It could only have failed later.

**Cost.** None. A `map` or a function that the closure returns is [again-1](again-1-lazy-edits.md).

**Test.** `test_a_generator_expression_that_has_yet_to_edit_sells_nothing`.
