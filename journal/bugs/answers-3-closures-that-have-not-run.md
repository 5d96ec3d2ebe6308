# answers-3: a closure that had not run still sold its units, and NaN was stored as null

**How it showed.** By attacking [tickets-3](tickets-3-async-closure.md) and [tickets-15](tickets-15-nan-sells-one.md) in each SDK.

- A generator function in TypeScript, a closure that returned a task in Python, and a lambda that ended with `async` in Kotlin were all committed, without the edits that they were yet to make.
- `put` in TypeScript and `put_json` in Python stored `null` for a number that is not finite.
- In TypeScript, a watch with `timeout_ms: Infinity` failed after 1 ms.

**Cause.** Each check knew only the forms that had been reported. Values are encoded apart from requests. A timer takes a number that it cannot hold for 1, and a request had `null` for an endless wait.

**Fix.** Those closures are a misuse, those values are an error, and nothing is written. An endless `timeout_ms` or `wait_ms` is 24 days.

**Cost.** A closure may not return a task, a future or a `Job`, even a harmless one. One that starts a task and returns something else cannot be told: the task's edits then fail as a misuse.
Rust's `put_json` is [slips-1](slips-1-put-json-nan.md), and `"count":null` is [slips-2](slips-2-null-count.md).

**Test.** The last three in `slips.test.ts`, the last two in `test_slips.py`, and Kotlin's "a lambda that only starts a coroutine commits nothing".
