# slips-1: Rust's `put_json` stored NaN as null

**How it showed.** A value with NaN or an infinity in it was committed with `null` there, which reads back as `None` or not at all.

**Cause.** That is what `serde_json` writes. [answers-3](answers-3-closures-that-have-not-run.md) left Rust out.

**Fix.** It is an `InvalidArgument`, and nothing is written. Kotlin's encoder already refused it.

**Cost.** In Rust, a value whose text has `null` in it is walked a second time. A `serde_json::Value` has lost its NaN before the library sees it.

**Test.** The kit's `a_number_that_is_not_finite_is_an_error_and_not_a_null`, and Kotlin's "a number that is not finite is not stored".
