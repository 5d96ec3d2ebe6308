# second-2: Python refused raw JSON beside a null, and TypeScript stored null for a date that was not valid

**How it showed.** By attacking [answers-3](answers-3-closures-that-have-not-run.md). `put_json` raised a `TypeError` for a value with a `msgspec.Raw`, if its text had `null` anywhere. That was never released.
`put` stored `null` for `new Date("soon")`, and for a boxed NaN. Only an `any`, or plain JavaScript, can give it those.

**Cause.** The search for NaN used a conversion that does not know `Raw`. In TypeScript, a date turns itself into `null` before the check sees it.

**Fix.** The search passes over a `Raw`, and the check looks at the date itself.

**Cost.** None.

**Tests.** `test_a_value_with_raw_json_may_have_a_null`, and "a date that is not valid is an error, and not a null".
