# handheld-5: a removal missed what the read before it had shown

**Found by** the test pass on the device.

**How it showed.** `read`, `remove` and `read`, sent together, left the value everywhere.

**Cause.** A read counts only once it has answered, and the removal began before that.

**Fix.** A write waits for the earlier reads of its keys. Holding up every request would have let one read on a hung disk silence `status`.

**Test.** The case `handheld-5`.
