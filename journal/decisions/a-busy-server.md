# A busy server, and how it stayed busy

**Problem.** At full size, one region [fell two minutes behind](../runs/full-size-again.md#a-third-run-which-was-worse) after a server's return. On an EPYC, `offline.toml`'s gates fell 7 to 12 s behind. We could see neither on our own machine,
where servers had CPU to spare.

**Making it happen.** One region's share of the load: 3 servers, 3 sites, 2,400 devices and 3,000 actions a second for 150 s, with the busiest server dead from 80 to 100 s, and disks in memory. Each server's main thread was pinned
to a core with three busy loops. That quarter of a core is just enough for three servers, and too little for two. The right outcome is seconds of delay that go when the third returns. Instead the region was still not at rest
a minute after its traffic had stopped. With half a core nothing happened at all.

## Five ways in which falling behind made more work

1. **A queue that could not shrink.** Every turn sealed one batch and applied one. Once turns were longer than the 10 ms between batches, whatever had queued stayed queued: 64 batches at 70 ms a turn.
2. **Each late gate cost more than one on time.** It weeded out old versions by itself, and its pieces read every row from the store again. That was a quarter of the main thread.
3. **Each gate that came to a cold server scanned its whole list,** for the same last seconds. This one we found by reading, and no profile here shows it.
4. **Devices gave up on late receipts,** shook hands with an equally busy host, and uploaded it all again. Handshakes took 80% as much CPU as the main threads.
5. **Two busy servers sent all their devices to an idle one.** That was in the full-size logs.

One run each, adding a change at a time:

| | worst 5 s of the fault | p99 outside it | at rest in the end |
| --- | ---: | ---: | --- |
| before (`e308eaf`) | 72 s | 80 s | no |
| a step applies every batch that is safe | 124 s | 106 s | no |
| a shape's changes hold each row once, and one scan looks back for all | 22 s | 11 s | yes |
| a busy server reassures its devices, and sheds a third at a time | 12 s | 5.8 s | yes |
| and takes smaller batches | 8.5 s | 7.0 s | yes |
| after review (`07f28e4`) | 7.2 s | 2.6 s | yes |

The first two rows also failed the check that final reads agree, as a fleet that is not at rest may. Single runs differ by more than the last three rows do.

Those builds had no link-time optimisation. With it, a quarter of a core is nearer the edge, and the old code collapses only sometimes. Here old and new ran side by side on four new seeds, with the cores swapped for the last two, and other work on the machine:

| | `e308eaf` | `26a1245` |
| --- | ---: | ---: |
| worst 5 s of the fault, s | 1.5; 3.7; 79; 9.5 | 4.0; 4.1; 8.3; 7.9 |
| p99 outside it, s | 0.5; 4.3; 36; 2.9 | 2.9; 2.4; 2.2; 2.0 |
| server CPU a sale, µs | 632; 669; 913; 677 | 609; 578; 646; 623 |

So the gain is that there was no collapse. Short of one it is no faster, and in the first pair it was clearly slower, from before the fault, for a reason that we did not find.

With half a core for each main thread, `offline.toml` cut to 75 s looked like the EPYC's. One run each, before and with the fifth row's code:

| | backlog safe | at the gates | tap to gate, p50; p99 |
| --- | ---: | ---: | ---: |
| before | 43 s | 85 s | 14 s; 61 s |
| after | 40 s | 40 s | 0.4 s; 9.5 s |

The backlog now waits at the door, and no longer in front of the gates. What is left is the rate: tills that are still draining after 30 s count again. The main thread's profile is then merging 29%, storing 9%, filing changes for devices 8%
and decoding 6%, with no function above 7%. Those are cache misses. Huge pages for the heap saved 2 and 11% in two runs side by side, which is within the noise, and would cost every device memory, so we left them.

## What review found

The first version passed 13,600 simulated seeds, and a reviewer then made it fail three ways that cost only time, which the oracle does not judge. Each is now in `scenes.rs`.

- Pieces from memory carried the device's old bookmark. A gate that was cut off every 2 MB of an 8 MB catch-up was sent 748 MB, and never showed a row. A piece now moves this host's own position in the bookmark.
- "Busy" excused everything, so a busy server whose disk then slowed kept most of its devices, with a p99 of 3 s. It now excuses only the wait that its own turns explain.
- Leaving servers that don't serve out of the slowdown made the one healthy server of three give up on its slow neighbours' acknowledgements.

## Wrong guesses

We had blamed the sending away of devices, since that was what the logs showed. Here the collapse began before the third server was back. We then expected the first change to cure it, and alone it did nothing.

## What is left

- Under such a load a turn still takes up to half a second, some devices still leave for want of a heartbeat, and two servers take turns waiting for each other's acknowledgements. Sending those before a turn's heavy part might help.
- A device stays where it failed over to, until its server is late.
- One thread still does all of a server's merging and cutting.
