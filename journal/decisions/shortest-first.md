# Shortest first, by the pressure on live work

**The problem.** [Credit](bulk-by-credit.md) had missed its goals, and nobody knew why live p99 was 12.9 s with a third of a core. It had also grown a head start for short queues, a weight for backlogs,
a second limit for requests and a slower pace at followers. This time we drew each run by the second: each site's waits by leg, and each server's sessions, threads and turns.

Each figure is of one run, with disks in memory, on a machine that was busy compiling. Most had 16 cores. Three workloads are used below:

| | |
| --- | --- |
| *backlog* | One region of `offline.toml`: 3 servers of 2 cores, 1,000 devices, 1,000 actions a second. One of two sites returns with 324,000 sales. |
| *a third* | The same with 135,000 sales, and all three servers on one core |
| *scarce* | A drawn world cut to 1,000 devices and 6 servers on 6 cores. Stock is scarce. Two sites with 62% of the devices are dark for 36 s, and a rush opens 3 s after they return. |

## What we found

| seen | cause | now |
| --- | --- | --- |
| The returning site's lead had 96 sessions for 14 s, and spent as much CPU on handshakes as on its store. | It answered callers in order, each just after it had given up. | [The newest goes first](../../crates/server/src/net/handshakes.rs), and one that has hung up is skipped. |
| A handshake took over 1 ms. | Two thirds of that was P-384, which rustls with ring prefers for its key exchange. | X25519 |
| Meanwhile the *other* site's sales took 0.5 to 1 s. | A follower sized its credit by its own turns, and all three hosts had to merge what it let in. | Servers gossip their pressure, and go by the worst. |
| Tills that had just become live waited 0.5 to 2.6 s for receipts. | A fair queue finishes all backlogs together. A till's last few sales then waited for a round of all the others. | Whoever has the least left goes first. |
| Turns took 50 to 100 ms at a returning site's leader. | Top-ups and pending sales' claims were priced as the lookups that admit them, and so nearly all counted as live. | They are bulk, and a repeated one waits only once. |
| With a third of a core, sales took up to 25 s from the thirtieth second on. | The lab excuses a draining till for 30 s, and the backlog took 54. | See below. |

**The choice** is [one queue and one credit](../../crates/sync/src/credit/README.md) for all that ends in a lane. The head start, the weight, the requests' limit and the followers' pace are gone.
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

The last row is no matter of order. The core was full, and the backlog needed more than the 30 s for which a till is excused. A till's new sales cannot pass its own backlog, since they depend on it.
The row above it comes from the same records, with that limit lifted.

Later that day merging and the beat had become cheaper, and `live_wait_ms` had gone from 4 to 5. On `a864ccf`, *a third* was safe in 32.4 s, and **the lab's own p99 was 382 ms**. With all 324,000 sales on that one core, it would still miss.

## At larger sizes

| workload | build | result |
| --- | --- | --- |
| `offline.toml`, on 32 cores | a draft of `d949e85`, at 4 ms | Every `[expect]` line held. Safe in 21.1 s; tap to gate 115 ms; scans 89 ms; gates' catch-up 1.9 s. |
| the same on another seed, with 11 cores of other work | a draft of `2c7b1b5`, at 5 ms | The same. Safe in **20.4 s**, where the goal is 20; 132 ms; 89 ms; 1.9 s. |
| drawn world 931465, the worst that we knew: 870 of 1,900 devices return into a rush | that draft, on 32 cores with 18 of other work | Tap to gate 249 ms, **scans 275 ms**, gates' catch-up 3.2 s |
| Of 1,200 devices, 500 restart as 400 return with a backlog, and one of three servers is down | `d949e85` | Tap to gate 141 ms, **scans 482 ms**, gates' catch-up 1.7 s. Most slow sales waited for their tills, in the second in which 500 processes started. |
| `loader-overload.toml`, nine servers on one core | `813822c`; `d949e85` | Loaded in 99 s; 71 s. With the latter, no server passed 240 MB. |
| `saturate --rate 40000 --step-s 20`, three servers on three cores | that draft | 20,753 sales a second, with no change of lead or reconnection, and 454 MB at most. All were at the gates 2.6 s after the load's end. |
| the same at 16,000 | that draft | None missed, and a median of 34 ms, but **p99 was 5.1 s** |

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
- Near saturation, one server's tills can fall seconds behind while its neighbours' stay live, as at 16,000 above. We think that their live work keeps its credit down, but did not look.
- A stock scope's leader in another region has no say in the credit. It bounds its own background work for each decision.
