# core-2: a read of another site failed if a page took over 3.5 s between servers

**Found by** the test pass over the replication core.

**How it showed.** At 400 kbit/s, every read of 400 kB ended as `unavailable`, and filled the link for over 20 s.

**Cause.** The device's server asked again every 500 ms, seven times, and could not see the answer arriving. Each ask was answered with the whole page, on the link that gossip and votes use.

**Fix.** A page of over 16 KiB goes as bulk. A read [goes on waiting](../decisions/waiting-for-an-answer.md) while bulk arrives from a host that it has asked, and the device is sent credit so that it waits too.
At 224 kbit/s the same read took 23 s. At 128 kbit/s it had not ended after 80 s. We take it that the gossip of nine connections fills that link by itself.

**Cost.** Such a page may wait for a handshake, or behind that host's other bulk, for up to five minutes. No encoding changes.

**Test.** The case `core-2`. The credit has no test of its own.
