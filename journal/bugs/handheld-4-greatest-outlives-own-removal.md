# handheld-4: a device could not replace its own `greatest` write after a restart

**Found by** the test pass on the device, and again as webshop-8 by that on connectors.

**How it showed.** A removal was received, and the row stayed (promise 36).

**Cause.** `put_greatest` kept no record of the device's own write.

**Fix.** It keeps one, as `put` does, at the cost of a lookup and a small record. The books use `put_unrecorded`, so a sale costs no more.

**Test.** The case `handheld-4`. The simulator's oracle now demands it too.
