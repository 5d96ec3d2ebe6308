# coda-6: an exit said `left` of a refunded code whose desk had once transferred its place

**Found by** the test pass over the latest fixes of doubts, listings, gateways and the console.

**How it showed.** A desk transferred a ticket, and another transferred it again. The first then refunded it offline while the second upgraded it. A gate that had all this said `left` of the refunded code.

**Cause.** The fix of [tape-6](tape-6-refunded-code-leaves.md) took an ending with no clock for no refund if its device had added any line with that place.

**Fix.** A transfer's ending names its heir, in every format, and is known by that. An heir no longer counts as a sign that its device made an upgrade.

**Cost.** None.

**What was left: `coda-6-upgraded`.** [Since fixed](tills-that-went-by-old-news.md). It is the same if the refunding desk once *upgraded* that place. An upgrade of format 34 has no clock and does not name its line, so its ending looks just like a refund's. Two ways were weighed, and neither was built. Pairing an ending with a line by their stamps fails, since the two are drawn apart from a counter that threads share. Counting a device's lines against its timed endings fails on a gate list that lacks a line for another day. Either could say `void` to a guest who may leave.

**Tests.** The case `coda-6`, and `coda-6-upgraded`.
