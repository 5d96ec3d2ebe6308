# The simulator: how it knows what a view shows, and what it found

## The problem
Devices are sent merged rows, not groups, so a view does not say which groups it includes. An oracle needs that set.

- **Read it from the cut's position and the lane log.** Only reasoned about. It would share the store's own idea of
  causality, which is the thing under test.
- **Search for any set of groups that explains the view.** Only reasoned about: exponential once there are counters.
- **Tracers (chosen).** Each group also writes a register that only its writer uses, beside each edit. The dots in a view
  then name the set, and one comparison with a declarative merge checks promises 2 and 3. The price is that no simulated group
  is only a removal, or only an addition.

A receipt is not checked by looking at two disks, which would again mean trusting the log's format. Instead the *ambush* destroys
a server and its device at the moment of a receipt, often with a power cut to all the others.

A seed takes about 0.1 s of one core, and simulates about 20 s.

## What it found
Each was fixed at its root. Their seeds have since become [scenes](fail-points.md).

| what went wrong | how often | the fix |
| --- | --- | --- |
| An operator was told that a withdrawal had been refused, and a late copy of the request then made it. | 15 in 4,000 seeds | The seam remembers refusals too. |
| A starting server waited for ever for a peer's unacknowledged batches, which that peer had since lost with its disk. | 14 in 4,000 | Gossip names the sender's start, and a restart resets the goal. |
| A voter reported that it had rejoined before that was synced, so a second disk was replaced too soon. | 3 in 4,000 | It reports `starting` until then. |
| Every repeated or late answer to a pull began a chain of pulls of its own. One seed filled 15 GB with them. | 1 in 12,000 | Pulls are numbered. The simulator now fails such a storm. |
| A device had been shown a cut that no server had any more. `repaired` rested on gossip, which may be stale and omits what is unsynced: just after a restart, everything. That cause was found by reading, not traced in the seed. | 1 in 2,000 | A starting server asks each peer what it holds (`lanes/repair.rs`), and nobody gossips before its first sync. |
| With a tiny `causes_bytes`, starting servers kept each other behind with their own empty batches. | 1 in 2,000, then 2 in 10,000 | Empty batches weigh nothing. The first fix only left them out of "am I current?", and a far server still could not name them fast enough. |
| A far server below the floor was sent to the start of a peer's log, which had moved on by the time it asked again. | 2 in 10,000 | It is sent to the floor. |
| A voter crashed while a new epoch was founded, and so had no memory of it. One lost disk then looked like two, and the seam stopped. | 1 in 10,000 | A voter syncs an empty memory before it helps to found. One that is still copying the scope asks the others whether the epoch is new. That last case was found by reading. |
| A restarted server stayed `catching_up` while traffic lasted: with a tiny `causes_bytes`, it named less than the others wrote. | 1 in 10,000 | The limit grows while a backlog lasts, up to 1 MiB. |
| A far server with tiny pages pulled a few kilobytes a round trip, and held up the only other survivor. | 1 in 8,000 | Replies grow while there is more, up to 1 MiB. |
| `repaired` left out the seams, and a wiped server could report it before it knew that it was a voter. The simulator had hidden the first by looking at the seams itself. | by reading | It includes them, and a peer's answer counts only if both have the same atlas. The simulator now goes by `repaired` alone. |
| Two voters of a forced seam split every vote. They were equally patient, which can happen if each works that out from a different topology. | 1 in 2,000 | After two failed terms, each voter waits longer by its place among the voters. That sends the seed down another path, so a unit test guards it. |
| With every machine slow, no server stayed in service. | see [slow-everywhere](slow-everywhere.md) | Timeouts stretch. |
| `cluster move` returned, and `cluster show` then asked a server that had the placement but not the seam's last charter. | once, in a test on processes; cause by reading | A change is done only when every serving server knows of it. |

Twice the simulator itself was wrong, and judged too early: while a device's connection was silently dead, and while a server
was still pulling a backlog. It now waits for both to end, within the same time limit. One early stall, a seam that stayed in
takeover (seed 1629), was never traced: the code changed under it, and it has not come back.

It was wrong a third time when stock began to be dealt to sites. It forces seams across partitions only where that cannot sell a unit twice,
took a site with no items of its own for such a place, and so met the double sale that the runbook warns of (seed 21478).

Backups and restores were added last, by moving their I/O out of `backup/course.rs` and `restore.rs`. They have shown no bug in the system so far.

## Wrong guesses
- That any failing seed shows a mutant to be caught. The first mutant of the upload wait was "caught" by a stall that the
  surgery itself had caused, and several others by a seed that failed anyway. Each mutant now names the violations that count,
  and its seed must pass with the rule in place.
- That random faults would show the seam's rules to be needed. Without the restart rule, or without placing a decision after its
  returns, 4,000 seeds broke no safety rule. Two scripted plots (`world/plots.rs`) now catch them, at seeds 4 and 488.
- That a kept seed keeps its bug. Any change to a message's timing sends a seed down another path, so the list is a weak guard, and
  the mutants and the sheer number of seeds are the strong ones.

## Metadata
`seamline-sim metadata --writers N`: six servers, 54,000 four-row sales at 3,000 a second, each writer a whole device. In bytes:

| | 1,000 writers | 18,000 writers |
| --- | --- | --- |
| a group, device to server | 9.00 | 9.00 |
| a group, server to server: its dot and its share of positions | 13.56 | 13.57 |
| a group, in a lane log: the same, where positions are not interned | 34.25 | 34.35 |
| a group, in a host's state: the dots and stamps of its four rows | 38.92 | 38.92 |
| a group, in an outbox | 19.00 | 19.00 |
| a group, server to server, with its data, gossip and Raft | 89.19 | 88.76 |
| a cut's bookmark and marks | 45.93 | 45.93 |
| a writer's mark, on each host of each scope that it edits | 19.00 | 19.00 |

Only marks grow with the fleet: 342 kB a host for 18,000 writers in one scope. Dots are counted before compression. These sales replace
nothing; a write that replaces another writer's version names it, for 11 bytes more. A batch's positions grow with the number of
servers, which this does not vary.

## The ticket layer's rules

The simulator's app spent rights and wrote plain rows, so it judged no rule of the tickets. `Till` and `Gate` need a `Device`, with its threads, but all that they decide happens within a transaction.
A `Scribe` now does just that part for a bare `Replica`. Two things had kept it from replaying: the books read the system's clock, and stamps came from a counter that all of a process's seeds would share.
The clock is now the transaction's, and a scribe counts its own stamps.

In its first 300 seeds the theme found no fault in the ticket layer. Seventeen failed because two plots make sales of their own, whose oracle knew nothing of the tickets that had sold the item out. The theme leaves those plots out.
