# A returning backlog, and the gates behind it

**This is a miss that still stands.**

## The problem

When a site comes back with 324,000 sales, they are safe in 12 to 16 s and at the gates in 29 to 38 s, both inside the target. But a gate shows cuts in order, so a live sale made
meanwhile waits behind all of the backlog that came before it. Tap-to-gate p99 at that site is 20 to 25 s, where `offline.toml` expects 0.5 s. Other sites' sales go first in every batch.

## Two designs

One site of 500 devices returning, beside one that trades. One run each, on a machine with 16 to 19 of its cores busy with other work.

| | safe in | at the gates in | tap-to-gate p99 |
| --- | --- | --- | --- |
| **As fast as the servers can** | 12 s | 29 s | 20 s |
| At 5,000 groups a second on each server (commit `7bbbdb7`, removed in `aa6c65b`) | 37 s | 62 s | 47 s |

The idea of the second was that gates would keep up with a slower stream, and that with every till draining in step, none would be selling live until all were done. Both guesses were wrong.

- Gates did not keep up even with that. They fell behind, and got the same rows in many small pieces instead of a few large sorted ones, which is the most costly way to store them.
- Devices do not return evenly to their three hosts, so one server was still draining at its limit long after the others were idle.

## The profile

Fifty gates must store 16 million rows between them. In the paced run they used 7.8 cores, about 19 µs a row: 22% in SQLite, 19% reading and writing its pages, 8% syncing, and 11% comparing and copying keys.
They wrote 500 to 800 MB/s, which is all that the disk takes, and some ten times the size of the rows. Rows arrive at 450 places in the list at once, and each piece dirties a page at each.

## What we would try next

- Store a device's rows as sorted runs that are merged later, so that the cost of a row doesn't depend on where it lands.
- Let live sales overtake. A cut must include a sale's causes, and today those are everything that its *server* had applied. If a backlog went into a lane of its own, that a server's cuts
  take in only as fast as its gates follow, a till that had never been away would not depend on it. Tills that were away still would, on their own part.
