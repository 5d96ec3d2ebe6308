# Waiting for another server's answer

**The problem.** Pulls, copies and reads each had a timer of their own, and each in turn failed on a thin link: [core-2](../bugs/core-2-far-read-over-a-thin-link.md), [K77](../bugs/K77-copy-through-silences.md) and [K78](../bugs/K78-lost-pull.md).

**The rule.** [`Expected`](../../crates/cluster/src/expected.rs) has it for all three: ask again after a silence, and not while bulk arrives that may be the answer, up to a bound. Each caller says only whose bulk that may be.

**Telling a lost pull from a slow answer.** Only the last was built.

- *Label each frame.* The answer may be queued behind other frames, whose labels say nothing of it.
- *Announce the answer, and time the announcement.* On a full link that is late too, and each repeat queues the batches again.
- **Announce it, and go by the echo in gossip.** Both travel in order on one connection, so no clock is needed.

**Giving a copy up.** A copy cannot go on from another snapshot. A short patience loses long copies, and a long one holds every rebuild up for a dead source.
Waiting for as long as the copy has taken at most doubles what a dead source costs.
