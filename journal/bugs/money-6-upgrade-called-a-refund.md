# money-6: the table `payments` called an upgrade a refund

**Found by.** A model's test of payments.

**How it showed.** An upgrade that was paid on a later day made refunds come to +3000.

**Cause.** The table reads that payment's copy, which had no lines, and took no added line for a refund.

**Fix.** A copy keeps the added line, and the first that it ended. One with neither is a `refund_or_upgrade`.

**Test.** `scripts/test-cases money-6`.
