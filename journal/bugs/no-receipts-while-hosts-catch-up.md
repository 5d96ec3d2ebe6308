# A returning region's tills got no receipts until its hosts had caught up

**Found by.** A model's reading of the lab's receipts by the second, in `limits-return.toml`.

**How it showed.** From the hosts' start until they served, receipts fell from 1,200 a second to under 100, for 6 s. Promise 110 allows 5.

**Cause.** A parked till leaves its far host for any host that takes its call. That host said that it was catching up, and the till tried the others, and then all again. It calls its far host only after a second without a handshake, which seldom came. The handshakes also slowed the hosts.

**Fix.** After that answer, a till that was parking goes straight back, and leaves its hosts alone for 8 s. The far host sends it on as soon as one serves.

**Test.** `a_device_stays_parked_while_its_hosts_catch_up_and_until_it_is_sent_on`.
