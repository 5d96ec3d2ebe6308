# booth-7: `"places":null` refunded the whole order

**Found by.** A model's test of the box office.

**How it showed.** A refund with `null` for `places` or `lines` paid back all four tickets, and such a transfer voided all four codes.

**Cause.** `null` was read as a field that is left out, which means all.

**Fix.** Whatever narrows a refund, an upgrade, a transfer, a reprint or a scan is a `bad_request` if it is `null`.

**Test.** `scripts/test-cases booth-7`.
