# tally-4: a restored till that was catching up sold and refunded twice

**Found by** the check of clients' records.

**How it showed.** It had 1 MB to fetch at 400 kbit/s, and stayed connected.

**Cause.** Its questions waited behind the catch-up, and were given up.

**Fix.** The time of a catch-up does not count. Such a sale can therefore outlast its `wait_ms`, which is the lesser harm.

**Test.** The case `tally-4`.
