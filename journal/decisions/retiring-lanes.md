# Retiring dead lanes, and why we took it out again

It was built at `39df752`, and it worked: a soak of 200 restarts ended with 6 lanes in a cut. But it could lose edits that had receipts, so **dead lanes stay**.

**The problem.** Every start of a server opens a lane, and its last position stays for ever: 65 bytes in a `$floor/` row, and 12 in every frontier. The [soak](../runs/audit-runs.md#the-soak) showed the rows.
We had [argued](retiring-rights.md#dead-lanes) that this was cheap. It was less cheap than we thought, since one frontier is written with every cut.

To forget a lane, a server must tell it from one that it has not heard of *yet*. And two servers that come back with old disks while cut off cannot tell that from a plain restart. So something has to give.

## Options

Only the last was built.

- *Take a forgotten lane as not had.* It errs on the safe side for devices, but each with an old bookmark then waits for a roll call. And for servers it is the unsafe side: one that seems to lack a position
  concludes that it is below the floor, and drops its scopes. If all its hosts did, a scope would be gone. This had been our favourite.
- *Number lanes from the server's own disk, or by the clock, and take the old ones as had.* Two old disks give receipts in a lane that everyone else skips.
- *Go on in the old lane, once every peer has said where it ends.* It needs no forgetting at all. But a disk that was lost and is restored may have a batch whose name has been used again since.
- *Number a lane only after asking most peers, and take the old ones as had.* A server that could not reach most of them opened a lane that was never retired.

A *horizon* stood for all of a server's lanes before some generation, once every server had voted that it held no more of them. But a dead lane can still grow, from a disk that was lost and is restored.
So whoever named such a late batch, knowing that its lane was closed, repeated its groups in a batch of its own.

The simulator got a theme for it, which caught four mutants and found two older bugs. A wiped server whose configuration named none of today's members never heard of them. And once logs were too long,
the floor left a far server behind at every raise, only because its report was still on its way. Those two fixes stay.

## How it lost edits

A review found two ways, by reading. The simulator could not have, since it lets only one server at a time lose data. Both are now [scripts](../../testing/sim/src/revival.rs).

1. **Most servers come back on disks from two restarts ago,** while the last is paused. They agree on generations that are behind its horizon, and give receipts. When it wakes, those batches count as had.
   We had known of this, and written it down as a limit. But "most" was counted in the old disk's topology, so three founders of a cluster of thirty were enough.
2. **A server has the only copy of a batch, loses that disk, and gets it back** after the lane is retired, with only a wiped server in reach. Unaware of the closure, it names the batch without repeating it.
   The device sees its mark and drops the group. After the healing that group is gone, and its successors are not.

With retirement, 55 of their first 80 seeds failed: 40 as a server found its own lane closed, and the others with a device that lacked an edit. Without it, 1,000 of 1,000 are clean.
They also showed that [a device was slow](device-failover.md) to find a live host among many paused ones.

## Why it was not mended

These were only reasoned about.

- *Ask all peers, and not most.* All the servers that an old disk knows of may be old too.
- *Repeat the groups of every dead lane's batch, until its lane is known to be open.* That closes the second way. But a server learns that a lane is open from its peers, and they may be old too.
- *Rescue a lane that turns out to be behind a horizon,* by repeating its groups in a fresh one. That comes too late. A batch of a living lane may name the lost one, and whoever has the horizon merges it at once.
  It shows an edit before its causes, and the writer's mark then drops the rescued group. The log may be pruned by then, too.

And there is a third way, which none of these would reach but the last. Two servers hold a batch with a receipt, and both lose their disks. All vote, truthfully, that they hold no more. Then one disk is found.

All have one root. A horizon answers "do you have this batch?" with yes for batches that it has never seen, and no vote can speak for a disk that is in a drawer. Each case is beyond the promise of one lost disk at a time.
But without horizons none of them loses anything, and a bad day with old disks is just when that counts. 65 bytes a start is the better price.

## The memory that crept

The soak's server that never restarts gained 2 MiB, and we did not know why. Its dead lanes were far too small for that, so we guessed at something kept for each peer connection. That was wrong.

From the fifth minute to the last, its mappings showed 0.85 MiB more in Rust's allocator and 0.9 MiB in the C library's, which RocksDB uses. While lanes were retired, those were 0.3 to 0.5 MiB and about 0.2 MiB, in three soaks. Our explanation, which we did not test apart, is that
each cut writes the list of lanes that have advanced since the start, and the layer in memory keeps every write until the next checkpoint: 200 lanes, some hundreds of times over.

We found no leak in what is left. Under `heaptrack`, through 200 restarts, the live heap gained 37 KiB in the last 11 minutes, and nearly all of that was one buffer of zstd's doubling. With ten times as many checkpoints,
the resident size stopped growing after seven minutes.

## What stays

One row for each start of a server: 350 kB if 30 servers restart daily for half a year. Each start also adds 12 bytes to the list that is written with every cut, so that cost grows too.
That list could be written less often without forgetting any lane. We have not tried it.
