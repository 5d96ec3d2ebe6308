# Whom a returning server waits for

**The problem.** A server that had started, or been isolated, served once it had all that every peer in earshot held. So a bad link did more harm than a cut one: [core-1](../bugs/core-1-deaf-server.md) and [core-4](../bugs/core-4-site-waits-for-its-uplink.md).

That wait is for freshness. A device names its last cut, a voter has the restart rule, and `repaired` asks every member. None of those changes.

**The options.** Only the last was built.

| option | why not |
| --- | --- |
| Serve after a fixed time | A server with an old disk would serve while a neighbour was still sending it its own site's sales. |
| Wait after a start, and not after an isolation | A power cut on site would still wait for the uplink. |
| Wait only for near peers | A far peer may be the only one in reach with a batch that this server has lost. |
| **Skip deaf peers, and after five timeouts wait only for the lanes of its sites' hosts** | Chosen. Every receipt and cut that a site's devices have had from those hosts is in those lanes. |

On a sound network the five timeouts are enough for everything, so a usual restart is as fresh as it was.
