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

## What is left

- Hosts can be compared only in a lull, when their marks are equal. They mend only while three are in touch, if the scope has so many.
- One version of the forged group is dropped, with any sale in it, and different scopes may keep different versions. The alarm does not name the device.
- The table of recent groups is in memory. If every host forgets the first version before it meets the second, and the odd host also loses its copy before any lull, nobody knows of the forgery, and a device
  may keep the forged rows until they next change. That breaks the promise that replicas converge. The simulator does not excuse it.
- **Not fixed:** seed 4000001640, the only one of the theme's first 2,500 that failed. It passes now only because unrelated changes moved its timing. An outvoted host drops a scope, its other hosts fail in the standoff, and devices wait for them. That breaks the promise that work
  goes on wherever two servers meet. The cure is to keep the old copy until the new one is whole, and the store has room for only one copy of a scope.
