# boxoffice-6: a gateway on a new disk denies a confirmed sale

**Found by** the test pass on the box office.

**How it showed.** A gateway was enrolled again under its name. A repeated confirmation under another key said `ended`, which means: reverse the charge.

**Cause.** Only a sale with the device's own tag counted, and the new device has a new tag.

**Fix.** [`Till::standing`](../decisions/standing-of-a-sale.md) finds a whole name whoever stamped it. A name with no stamp finds the sale of an earlier device of the same name. Any other device's reservation is in doubt.

**Test.** `standings::on_a_gateway_that_is_enrolled_again` and `standings::another_devices_and_quarantined`.
