# drawer-1: a restored till on a slow link sold a retry again

**Found by** the check of the fixes of tills and stock.

**How it showed.** The app repeated its last sale as it opened. With a round trip of 0.6 s the name was confirmed twice.

**Cause.** The fix of sales-5 gave connecting and asking 2 s between them, and silence means that a sale is new. Apart from that, a device that took over 2 s to connect counted as offline, and asked nobody.

**Fix.** Such a sale waits for a connection until 6 s after the opening, unless no host can be reached. Its own server then has 6 s. Only the wait for the other servers depends on `wait_ms`.

**Cost.** On a silent link, a restored till that has yet to recall its sales can take those 6 s, or at worst both, whatever its `wait_ms`. Later calls still pass it after 1.25 s.

**What is left.** A link that is slower still counts as no network.

**Test.** The two cases of `drawer-1`.
