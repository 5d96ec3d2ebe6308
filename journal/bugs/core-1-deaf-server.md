# core-1: a server that took no calls stopped the sound ones

**Found by** the test pass over the replication core.

**How it showed.** Server 3 rebooted behind a firewall that let nothing in. When server 2 was later restarted, servers 1 and 2 stayed `catching_up` until server 3 was killed.

**Cause.** A server that comes back waited for all that every peer it heard had held. A peer that is heard need not hear a pull.

**Fix.** Gossip already echoes the receiver's tick. A peer that is heard for three timeouts and echoes no new one is deaf, and is [not waited for](../decisions/whom-to-wait-for.md). At least one peer must hear.

**Cost.** None in format. Such a restart takes three timeouts. A force still counts what a deaf member holds as in reach, so stop that member first, as the manual says.

**Tests.** The case `core-1`, and the scene `a_deaf_server_does_not_stop_another_that_restarts` (`deaf-peer-is-waited-for`).
