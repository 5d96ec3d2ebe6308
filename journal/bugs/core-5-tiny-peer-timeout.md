# core-5: a `peer_timeout_ms` that no server can work with was accepted

**Found by** the test pass over the replication core.

**How it showed.** With 5, all servers were `isolated` nearly all the time. With 50 they flapped.

**Cause.** Every setting's least value was 1, and peers gossip every 100 ms.

**Fix.** The least is 200, and the refusal gives the range.

**Cost.** A file with a lower value must be changed before the upgrade.

**Test.** The case `core-5`.
