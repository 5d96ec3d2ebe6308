# deadline-1: a restored till's sale had no deadline while the till caught up

**Found by** the outside check of clients' records, with seed 930922.

**How it showed.** Sales with a `wait_ms` of 0 were answered after up to 17.7 s. With a megabyte to catch up on at 400 kbit/s, it was 45 s.

**Cause.** The fix of tally-4. A restored till asks whether it has sold a name before, the answer comes behind its catch-up, and that time did not count.

**Fix.** A sale with a stock limit gives its own server until `wait_ms`, and at least 1.5 s. With no answer by then it fails as `unavailable`, with the state `in_doubt`, and writes nothing.

| at the deadline | would break |
| --- | --- |
| Sell. | A retry sells nothing more. |
| Refuse as `none_now` or `unavailable`. | A refusal says that there is no such sale, and there may be. |
| Fail a sale with no stock limit too. | Those are only ever delayed. They make no claim, and still wait for the catch-up. |
| Fail a sale from the till's own rights on a silent link. | A till that is cut off sells what it holds. That sale still waits for up to 12 s, and fails only while the till is catching up. |

**Cost.** Until it has recalled its sales, a restored till on a slow or silent link fails such a sale where it would have sold it, or left it pending, late. The app repeats it.

**What is left.** An upgrade waits for the catch-up as a refund does, whatever its `wait_ms`. The case `deadline-2` is expected to fail.

**Test.** The case `deadline-1`.
