# One name for two groups

**The problem.** A scope skips any group at or below its writer's mark. A dishonest device can upload two different groups under one dot to two servers at once, and each host then keeps the one that it meets first.
Hosts compared digests and raised an alarm, but stayed different. In the simulator's runs with a forger, hosts differed in 1,435 of 1,500.

## Options

Only the last was built.

- *Let one server have a run at a time.* That is a lock on the main job, and a failover would wait for it.
- *Name a group by its contents.* A repeated upload must then be told from a forged one, which takes a stored hash for every group and not one mark for a writer. It is a further write for each sale.
- *Keep both.* The same hashes are needed. And a write replaces its writer's earlier ones, so two under one dot do not commute.
- *Patch the rows that differ.* It needs a protocol to find them, and a way to patch a row that has moved on.
- **The outvoted host copies the scope afresh.** It costs honest traffic nothing, and copying is a path that is already tested. Equal marks mean that the winners have every honest group.

Two things that the first sketch lacked. A host whose log reaches back to the scope's birth would have replayed it, and got the same rows again. And a device that was shown the loser's rows would have kept them, since
no winner has a reason to send a row that never changed there. So the loser first writes a row that makes every host send all shapes afresh.

Mending could also hide a bug of our own from the simulator, which compared hosts only at the end. Any run without a forger now fails if digests ever differed.

## When the odd host is lost first

If it was wiped, left behind or removed before it was outvoted, the rest agreed with no mending, and a device kept the forged rows that it had been shown. 5 of 500 seeds did that. We first answered by
checking devices only in a round with no such fault. That was wrong, as a review said: the check was right. It is back, with the standoff and the small logs, and the system is fixed. The other options were only reasoned about.

- *Send all shapes afresh after any rebuild.* Every lost disk would make every device reload, and it misses a host that never returns.
- *Send again the rows of any repeated group.* A host knows the keys of the version that it skips, but no longer those of the one that it merged.
- **Record the doubt, and send shapes afresh when all hosts agree again.** Chosen (`keeping/doubt.rs`). Digests alone are not sign enough, since in seed 4000000309 they never differed. So each host also
  keeps hashes of recent groups (`state/namesakes.rs`). That costs 4 MiB, and encoding and hashing each group once more; we have not measured the time.

## When the other hosts fail meanwhile

At first the outvoted host dropped its rows and then copied. In seed 4000001640 the others failed in between, and its devices had no service. Unrelated changes then made that seed pass, so the simulator now
fails the other hosts at that very moment, in about a fifth of the theme's runs. With the old order put back, 20 of its first 200 seeds fail in that way.

- *Give a scope two places in the store, and switch between them.* There would be no gap at all, but every key, and so every digest, would depend on the place. Only reasoned about.
- **Store the copy beside the scope, and move it over when it is whole** (`state/spare.rs`). Chosen. The rows are written twice, and the host does not serve the scope while it moves them, but that waits for no other server.

The row that makes devices reload had to move from before the copy to after it, since the host shows its old rows until then.

## What is left

- Hosts can be compared only in a lull, when their marks are equal. They mend only while three are in touch, if the scope has so many.
- One version of the forged group is dropped, with any sale in it, and different scopes may keep different versions. The alarm did not name the device; [it does now](a-tampered-till.md).
- The table of recent groups is in memory. If every host forgets the first version before it meets the second, and the odd host also loses its copy before any lull, nobody knows of the forgery, and a device
  may keep the forged rows until they next change. That breaks the promise that replicas converge. The simulator does not excuse it.

### Why that last case stays open

It has [since been closed](../bugs/security-4-forgotten-forgery.md), at the cost of a write for each group.

We looked for a simple way to close it, and found none. Each of these was only reasoned about. The root of it is that a host which skips a group it no longer remembers cannot tell a forgery from an honest
repeat, and honest ones come with every failover: the device uploads again what got no receipt, and the failed server's copy turns up when it returns.

- *Doubt every repeat that the table cannot vouch for.* It is sound, and three lines. But at 60,000 groups a second the table holds four seconds, so nearly every server failure would end with its sites'
  devices, or for the root all devices, reloading their shapes.
- *Doubt it only if a host has lost its copy since.* The odd host need not lose it. After a plain restart it replays its log, where the two versions may lie in the other order.
- *Keep a hash in the mark.* That vouches for the last group only, and the forger sends another after it.
- *Keep every group's hash until the floor has passed it.* It is a further write for each sale, and a host that has copied the scope since has none of them.
- *Search the log for the first version.* The log has no index by dot, and that same host's log need not reach back to it.
