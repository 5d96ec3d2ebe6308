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

## What is left

- Hosts can be compared only in a lull, when their marks are equal. They mend only while three are in touch, if the scope has so many.
- One version of the forged group is dropped, with any sale in it, and different scopes may keep different versions. The alarm does not name the device.
- If the odd host is rebuilt for another reason first, the hosts agree with no mending, and a device may keep the forged rows that it was shown until they next change. 5 of the first 500 seeds did that. We saw no cheap cure,
  so the simulator holds devices to forged rows only in a round with no such rebuild.
