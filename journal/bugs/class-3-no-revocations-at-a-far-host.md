# class-3: a gate at its far host never heard of a revocation

**Found by** a model's review of the classes of bugs.

**How it showed.** While its region was down, a gate whose scans got receipts admitted the codes of a till that had been revoked. A till that was revoked at its far host was sent away, was not told why, and went on selling.

**Cause.** Servers sent a new topology only to sessions that get cuts, and showed the way without the revocations that were not yet agreed. The device discarded a whole topology from a server that was not its host.

**Fix.** `tell_topology` is the one sender, for every phase, and the device takes the revocations from any topology that is not older than its own. See [the decision](../decisions/how-much-of-a-topology-to-believe.md).

**Tests.** The two cases `class-3`, and the table in the device's `scripted/topologies.rs`.
