# core-4: after a blip, a site's hosts waited for their uplink's whole backlog

**Found by** the test pass over the replication core.

**How it showed.** A site was working while it fetched 12 MB at 800 kbit/s. Its network dropped out for 3 s, and its three hosts then served nobody for two minutes. Cutting the uplink cured that.

**Cause.** After a start or an isolation, a server waited for all that every peer held.

**Fix.** After five timeouts a site's host waits [only for the lanes of its sites' hosts](../decisions/whom-to-wait-for.md), with their causes, whoever holds them.

**Cost.** Such a host may serve before the root's latest changes have come, as it does with no uplink. A server that hosts no site still waits for everything. A site with a far host waits for that host's lane.

**Tests.** The case `core-4`, and the scene `a_site_serves_again_without_waiting_for_its_uplinks_backlog` (`site-waits-for-its-uplink`), which also restarts all three hosts.
