# slips-2: `"count":null` sold one unit

**How it showed.** JavaScript writes NaN as `null`. The gateway and JSON lines then sold, held, withdrew or released one unit, and a scan let in the whole party. So did TypeScript, if it was given the `null`.

**Cause.** `null` meant the default. [tickets-15](tickets-15-nan-sells-one.md) caught only a NaN that reached the SDK itself.

**Fix.** `null` for `count`, `together`, `wait_ms` or `interval_ms` is a `bad_request`, as it was for `timeout_ms`, `price` and `amount`. In TypeScript a watch whose `timeout_ms` is NaN is one too: it used to be `unavailable` after 1 ms.

**Cost.** The protocol is stricter, and `openapi.json` says so. A client that writes `null` for what it leaves out must now leave these out. Inside an edit's `json`, a `null` is still a value.

**Test.** `true_answers::a_null_in_place_of_a_number_is_an_error_and_not_the_default`, and "nor is NaN let through …" in `slips.test.ts`.
