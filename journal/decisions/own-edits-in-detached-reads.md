# A detached read that has the device's own edits

**The problem.** One till paid a refund twice. It did not watch the order, so it fetched it, and a server's answer lacked what the till had just done. An outside check
reproduced it with a double tap (5 of 5), with a connection that was reset between two refunds (5 of 6), and through the gateway (7 of 30). Two upgrades made two tickets out of one.

We had guarded against this twice, and wrongly both times. The till waited for its outbox to empty, but only if it had a server at that instant. The gateway made
requests for one sale take turns, which does not help if the second read is stale. Neither helps when both reads come back before either tap commits.

Only the last option was built.

1. **Always wait for the outbox.** A till with a backlog could refund nothing, and the double tap would remain.
2. **A local memo for each line that the till has ended.** It stops the second payment. But the order would still read wrongly, lacking an upgrade's new line, and every other app would have the same trap.
3. **Lay the outbox over the answer.** The answer follows a cut, which may already have emptied the outbox of a group that a far host's page lacks. And a counter's addition that is in both would count twice.
4. **The read keeps its own copy of the edits that touch it, and the page says which it includes.** Each scope already has a mark for each writer, so the host sends those of the device's runs.

**The choice** is the fourth. The copy goes on growing until the rows are dropped, so a transaction that reads them under the device's lock sees every earlier one.
The wait and the gateway's turns for sales are gone. The price is a pass over the outbox for each read, and a mark for each run in each page.

**Left open.** After the cluster is restored from a backup, a late group does not move its writer's mark outside its home. Until a cut covers that group, a detached read of another
scope may show its addition to a counter twice. Tickets use no counters. (Since [fixed](../bugs/limits-8-late-addition-twice.md).)
