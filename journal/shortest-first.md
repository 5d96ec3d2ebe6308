# Shortest first, by the pressure on live work

**The problem.** [Credit](bulk-by-credit.md) had missed its goals, and nobody knew why live p99 was 12.9 s with a third of a core. It had also grown a head start for short queues, a weight for backlogs,
a second limit for requests and a slower pace at followers. This time we drew each run by the second: each site's waits by leg, and each server's sessions, threads and turns.

All runs are single, with disks in memory, on 16 cores of a machine that was busy compiling. Three workloads are used below:

| | |
| --- | --- |
| *backlog* | One region of `offline.toml`: 3 servers of 2 cores, 1,000 devices, 1,000 actions a second. One of two sites returns with 324,000 sales. |
| *a third* | The same with 135,000 sales, and all three servers on one core |
| *scarce* | A drawn world cut to 1,000 devices and 6 servers on 6 cores. Stock is scarce. Two sites with 62% of the devices are dark for 36 s, and a rush opens 3 s after they return. |

## What we found

| seen | cause | now |
| --- | --- | --- |
| The returning site's lead had 96 sessions for 14 s, and spent as much CPU on handshakes as on its store. | It answered callers in order, each just after it had given up. | [The newest goes first](../crates/server/src/net/handshakes.rs), and one that has hung up is skipped. |
| A handshake took over 1 ms. | Two thirds of that was P-384, which rustls with ring prefers for its key exchange. | X25519 |
| Meanwhile the *other* site's sales took 0.5 to 1 s. | A follower sized its credit by its own turns, and all three hosts had to merge what it let in. | Servers gossip their pressure, and go by the worst. |
| Tills that had just become live waited 0.5 to 2.6 s for receipts. | A fair queue finishes all backlogs together. A till's last few sales then waited for a round of all the others. | Whoever has the least left goes first. |
| Turns took 50 to 100 ms at a returning site's leader. | Top-ups and pending sales' claims were priced as the lookups that admit them, and so nearly all counted as live. | They are bulk, and a repeated one waits only once. |
| With a third of a core, sales took up to 25 s from the thirtieth second on. | The lab excuses a draining till for 30 s, and the backlog took 54. | Unchanged: see below. |

**The choice** is [one queue and one credit](../docs/tour/credit.md) for all that ends in a lane. The head start, the weight, the requests' limit and the followers' pace are gone.
So is the store's trick of timing a turn by asking for another at once: the shell now tells it.

| | before (`813822c`) | after (a draft of `89b69ef`) |
| --- | ---: | ---: |
| *backlog*: safe in | 31.6 s | 20.6 s |
| tap to gate; scan to gate, p99 | 2,630; 208 ms | 158; 168 ms |
| gates' catch-up, p99 | 11.5 s | 1.0 s |
| *a third*: safe in | 54 s | 53 s |
| tap to gate, p99, at the site that had stayed | 2,093 ms | 360 ms |
| at the returning site, leaving out tills for as long as they drain | 8,968 ms | 382 ms |
| the same **as the lab counts it** | 24 s | **20 s** |

In *backlog*, the later run also had real-time threads, which came in between. In *a third* neither had.

**The lab's figure for a third of a core is still missed,** and no order of admission can meet it. The core is full, live trade takes half of it, and the backlog needs more than the 30 s for which a till is excused.
A till's new sales cannot pass its own backlog, since they depend on it. The row above it comes from the same records, with that limit lifted.

## Which gates to go by

| *scarce* | tap to gate, p99 | scan to gate, p99 |
| --- | ---: | ---: |
| the median gate, two runs (`89b69ef` and its draft) | 316; 396 ms | 355; 534 ms |
| **nine gates in ten** | 238 ms | 117 ms |

The servers were not what was slow: the same world at 55% of the size had 213 and 64 ms with the median. The lab's devices had run out of cores, as a site's handhelds or its radio might. The median gate's lag then stayed under 10 ms,
while the ninth in ten reached 66. The last row also has a quarter of an hour of other work in it.

That rule had a cost that we saw only in a whole drawn world whose devices *stayed* short of CPU, for reasons that had nothing to do with the backlog. The credit lay on its floor, a site of 870 devices was still draining after 30 s,
and its tills could not hand back their rights: two refusals in three were false. So the slowest gates now have their say for 1.5 s of a backlog, and then the median decides. In a scene with two very slow gates of six, the backlog takes 3.8 s.

## Wrong guesses

- **That returning gates were slow to catch up.** In five whole drawn worlds, a timed gate showed live sales within 1 s of its fault's end, and mostly within 0.2 s. The long catch-ups were of gates that had no core.
  So scans stay on the store's thread, two small pages in a turn, and no snapshot is taken for them.
- **That the overload scene's devices fled a busy server.** They were 130 of 600, all on their way to their site's lead. The new seam's first election had gone to the third host, the site had gathered there, and it was still moving when the overload began.
- **That the credit could start at 5 ms.** Three hosts then sent slow gates 1.6 s of work before the first could say so. It starts at 1 ms, and rises less as the pressure nears its limit.
- **That top-ups can always wait.** At a site that sells as much as its server can merge, live work alone is pressure. Top-ups then got the lowest credit, and every sale became a claim. `a864ccf` lets a claim take its top-up along.

## Not done

- A till's hand-backs and new sales still wait behind its own backlog.
- In the simulator, gates that store a third as fast as servers merge still fall 1.3 to 1.5 s behind for a moment. Lag shows only once it has built up, and takes up to four ticks to reach a follower.
- A stock scope's leader in another region has no say in the credit. It bounds its own background work for each decision.
