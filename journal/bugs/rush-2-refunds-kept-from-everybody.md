# rush-2: refunded seats were kept from a crowd that was all slow

**How it showed.** With 300 ms more on the link of each of 200 devices, a rush had no false refusal. But the next buyer of a refunded seat tapped a median of 337 ms after the refund's receipt, while 600 customers a second were refused.

**Cause.** For one second a leader keeps such a unit for prompt tills. It did so even when there were none.

**Fix.** After three different slow tills in a row, slow tills are served too, until a prompt one asks. The next buyer now taps 317 ms *before* the receipt, which is when the first request that could get the seat sets out.

**Test.** `a_refunded_unit_is_kept_from_one_slow_till_but_not_from_a_crowd_that_is_all_slow`, in the seam's `tests/rushes.rs`.
