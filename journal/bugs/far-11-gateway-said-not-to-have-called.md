# far-11: a running gateway was listed as absent

**Found by** a model's test of regions.

**How it showed.** `give-up-region` said that a gateway which reached every server had not called, and advised its flag.

**Cause.** The gateway asked the way at a server that had become its host. That one kept it waiting for a lost cut, and sent the topology only with a welcome. The gateway left, and paused for 20 s.

**Fix.** A server sends its topology at the greeting, before any wait.

**Tests.** The case `far-11`.
