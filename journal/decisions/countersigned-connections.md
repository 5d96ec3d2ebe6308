# A second server countersigns each device's connection

**Problem.** [keys-3](../bugs/keys-3-one-stolen-key-poses-as-a-server.md): a device that has not heard of a shut-out takes that server's key for a member's. A thief could give it false receipts, rights, rows and topologies, and a false word of a backup.

| option | closes | costs |
| --- | --- | --- |
| Ask another server over a second connection. | all | Built earlier, and undone: a device that reaches only one healthy server never syncs. |
| Two signatures on each receipt and grant. | not rows | A signature for each batch on two servers, a proof and a check for each sale on the till, and about 100 bytes. Not built. |
| A lease that peers renew. | all, after the lease | It needs the device's clock, which may be years off. Not built. |
| **One countersignature for each connection.** | all | One signature on a peer, two checks on the device, about 200 bytes, and one more round trip before the greeting. Nothing for each sale. |

**How.** The device asks in its TLS hello. Both ends export 16 bytes from the handshake. The server sends those to the peer that last answered first, and after 25 ms to all. A peer signs them with the asker's id, unless the asker is shut out.
The answer is the connection's first frame. No state machine and no disk takes part, but a challenge can wait on its link behind messages for a store that is blocked.

The first draft made the challenge and its answer messages of the session. But a server may dismiss a device before it reads any message, and `Discarded` is a goodbye that the device must believe. So the exchange became part of the handshake, and the protocol has no new message.

It also brought back [recovery-14](../bugs/recovery-14-removed-server.md), which only the simulator had covered, and that has no handshakes: a removed server could no longer send a till on. A server with no countersignature now names the members instead, and the device calls one.

**What it gives up.** A member that reaches no other server takes no new connection from a device of format 34. Sessions that it has go on. It could have given no receipt, right or new cut, but it could have shown a returning device what it already had, and kept a second copy of an outbox.
A rule that believed only rows from such a server was considered. False rows stay on a device until they are next written, so that would have left a wrong answer.

**What is left.**

- Two shut-out servers' keys together, which is two lost disks.
- A device that has never seen format 34 must take a link of format 33, since its cluster may not be finalized. A device that is enrolling is such a one. [K42](../bugs/K42-shut-out-key-poses-to-devices.md) has ended that for clusters that are founded at format 35.
- A device that has missed a restore believes one server of the new incarnation about the topology, since a backup may be restored onto one server.
- A connection that a thief began while the key was still a member's lasts until it breaks. Until the shut-out, that key could write any row in any case.
