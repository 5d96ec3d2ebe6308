# sales-5: requests waited behind a void's or a restored till's questions

**Found by** the test pass on sales, and seeds 910915 to 910917 of the check of clients' records.

**How it showed.** On a silent link a void held the next sale up for 3 s. With two servers down, a restored till took 40 s for eight sales with `wait_ms` 0.

**Cause.** Each question kept its call's turn for as long as it lasted, and the waits added up.

**Fix.** All the questions before a call share one allowance of 1.25 s. A void takes its memo first, so a later sale can pass it. A sale's questions come out of its wait. [The decision](../decisions/a-tills-questions.md) has the options.

**What is left.** A restored till's sale can still take 1.5 s with `wait_ms` 0, while the till has a server and cannot recall its sales. [drawer-1](drawer-1-slow-link-sells-a-retry-again.md) made that longer on a silent link.

**Test.** The two cases of `sales-5`, and `the_questions_of_all_earlier_calls_share_one_allowance`.
