# Forgetting, and coming back from below the floor

## The problem

Every server logs every batch. At peak that fills a disk in days, and a server with an empty disk would have to replay all of it.

## Why the floor goes through consensus

We tried, on paper, to do without. Any server can work out a frontier that two hosts of every scope have made durable, and frontiers can be joined, so why not gossip the join?
Because the join of safe floors is not safe. If A and B cover one floor, B and C a second, and A and C a third, then no host covers the join, and each lacks something that both
others have pruned. One sequence of floors, each covered by two hosts in full, needs agreement. It costs one decision of the root's seam every few seconds.

## Rebuilding: one cut at a time, not all at once

The first plan was a special mode: stop, copy every scope, each at a different cut, replay up to a common one, then start the lane. It needs its own pulls and its own
idea of "caught up", and it doesn't help with moving one scope to a running server.

What we built instead has no mode. A server below the floor drops its scopes, treats the floor as a cause with no content, and runs its lane as a server that hosts nothing. Each scope then joins by
itself: copy, then replay the local log to the server's own cut. Marks make the overlap harmless. Founding a cluster is the same path with an empty copy, so every test runs most of it.

## Dead lanes are never final

We first meant to *retire* a dead lane: record its last number and forget it. But a lane can grow after its server has died. Two servers that were cut off together may hold batches of it, with receipts given, that nobody
else has seen. So a lane is only ever left *unmentioned*, while it stands at the floor. What remains is one position for each restart, about 12 bytes, in memory, in pulls and at the head of each log file.
We later [built retiring all the same](retiring-lanes.md), and took it out again.

## Digests that can be compared

Hosts are never at the same cut, so their digests can't simply be compared. But the marks name exactly the groups that a scope has merged, so a digest of the marks says *when* two digests of the rows must
agree. Under unbroken load that may be seldom; any lull brings it about.
