# slips-3: a request with a key twice was carried out as another

**How it showed.** With `edits` twice, a huge integer in an edit's `json` was stored rounded. A line with two prices was sold at the second.

**Cause.** The parser keeps the last of a repeated key. And if the second reading, which [keeps huge integers](tickets-2-numbers-changed.md), failed for any reason, it was skipped.

**Fix.** A key that comes twice, at any depth, is a `bad_request` in JSON lines and the gateway. So is whatever fails the second reading, and an `id` beyond 64 bits, which came back rounded. The error has the request's `id` if that can be read.

**Cost.** Each request is scanned three times, where most were scanned once. Not measured.

**Test.** `true_answers::a_request_that_would_be_read_as_another_is_an_error`.
