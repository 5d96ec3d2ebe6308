# Retiring dead lanes

**The problem.** Every start of a server opens a lane, and its last position stayed for ever: 65 bytes in a `$floor/` row, and 12 in every frontier. The [soak](../docs/reliability.md#the-soak) showed the rows.
We had [argued](retiring-rights.md#dead-lanes) that this was cheap. It was less cheap than we thought, since one frontier is written with every cut.

To forget a lane, a server must tell it from one that it has not heard of *yet*. And two servers that come back with old disks while cut off cannot tell that from a plain restart. So something has to give.

## Options

Only the last was built.

- *Take a forgotten lane as not had.* It errs on the safe side for devices, but each with an old bookmark then waits for a roll call. And for servers it is the unsafe side: one that seems to lack a position
  concludes that it is below the floor, and drops its scopes. If all its hosts did, a scope would be gone. This had been our favourite.
- *Number lanes from the server's own disk, or by the clock, and take the old ones as had.* Two old disks give receipts in a lane that everyone else skips.
- *Go on in the old lane, once every peer has said where it ends.* It needs no forgetting at all. But a disk that was lost and is restored may have a batch whose name has been used again since.
- **Number a lane only after asking most peers, and take the old ones as had.** What gives is that a server which cannot reach most of its peers opens a lane that is never retired. It still serves, as before.

A *horizon* stands for all of a server's lanes before some generation. It is a position in a lane of its own, so checkpoints, the floor, pulls and copies handle it with the code that they had.
[`keeping/retire.rs`](../crates/server/src/keeping/retire.rs) has the steps. A device needs nothing new: any cut that it was shown is behind the horizon, and so is had.

## The hard part: a lane's end

A dead lane can still grow. A batch may be late, or be on a disk that was lost before anyone else got it, and is restored later. One server would merge it while another took it as had.

- *Have all servers vote that they hold no more.* It is needed, but is not enough: a server can be given an old disk just after it has voted. More rounds only move that moment.
- *Refuse such a batch.* Whoever took it a moment earlier has named it in its own lane, and could never be acknowledged again.
- **Whoever names it repeats its groups in the same batch.** Chosen. That is harmless whichever way the vote goes, since marks drop a repeat.

A removed server does not vote, and two of them may have shown a lane's end that nobody else has. So lanes from before a removal are kept.

## Checks

The simulator has a theme for it, with a device that is away throughout, and a disk with batches of its own that comes back as their lane is retired. It fails if the number of lanes does not return to what it was.
Four mutants are each caught within 22: not repeating a straggler's groups, numbering from one's own disk, passing a horizon without copying, and never agreeing.
The rule about removed servers has only a unit test.

The theme found two bugs, both older. A wiped server whose configuration named none of today's members never heard of them. And once logs were too long, the floor left a far server behind at every raise, only
because its report was still on its way, so that nothing could be retired (4 seeds in 3,500).

## The memory that crept

The soak's server that never restarts gained 2 MiB, and we did not know why. Its dead lanes were far too small for that, so we guessed at something kept for each peer connection. That was wrong.

From the fifth minute to the last, its mappings showed 0.85 MiB more in Rust's allocator and 0.9 MiB in the C library's, which RocksDB uses. With lanes retired, those were 0.3 to 0.5 MiB and about 0.2 MiB, in three soaks. Our explanation, which we did not test apart, is that
each cut writes the list of lanes that have advanced since the start, and the layer in memory keeps every write until the next checkpoint: 200 lanes, some hundreds of times over.

We found no leak in what is left. Under `heaptrack`, through 200 restarts, the live heap gained 37 KiB in the last 11 minutes, and nearly all of that was one buffer of zstd's doubling. With ten times as many checkpoints,
the resident size stopped growing after seven minutes.

## What it costs

- A position is two bytes longer, and a batch one.
- A starting server seals nothing until most peers have answered, or for half a second after the first has.
- A disk from before the last retirement copies its scopes, even if the logs reach back to it.
- Retiring takes about six raises of the floor, with every server present.

## What still stays

One row for each start that reached no more than half of the peers, and about two for each server whenever one is removed. Neither follows ordinary restarts.

A starting server trusts the majority that answers it. If all of those have old disks at once, and so has it, its lane may be behind a horizon. It stops when it learns of that, but what it gave receipts for meanwhile is lost.
