# A returning backlog, and the gates behind it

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

## What we thought of next

- Store a device's rows as sorted runs that are merged later, so that the cost of a row doesn't depend on where it lands.
- Let live sales overtake. A cut must include a sale's causes, and today those are everything that its *server* had applied. If a backlog went into a lane of its own, that a server's cuts
  take in only as fast as its gates follow, a till that had never been away would not depend on it. Tills that were away still would, on their own part.

## The third design, which we kept

We did neither. With [rows filed in the background](one-sync-for-a-sale.md), a gate's cost fell from 19 µs a row to about 9, and pacing was worth a second try.
This time the pace is the *scope's*: each host counts every group that it applies there, from any lane, and lets its backlogs in only while that is under 16,000 a second.
So the hosts share the rate with no message, and one that is left alone with the last devices gets all of it.

`offline.toml` cut to 60 s, one run each, with 8 to 16 cores busy with other work:

| | disks | safe in | at the gates in | tap-to-gate p99 |
| --- | --- | --- | --- | --- |
| new gates, no pacing | in memory | about 20 s, by the progress lines | not comparable | 28 s |
| paced by scope | in memory | 24.2 s | 24.2 s | 396 ms |
| paced by scope | real | 24.0 s | 24.0 s | 466 ms |

Cheaper gates alone changed nothing, which we had not expected. Unpaced, the three hosts' main threads were full at 28,000 sales a second, and the gates were idle: their cuts were late, not slow.

**What it costs.** A backlog is safe a few seconds later than it could be. The rate is a setting, taken from the target (324,000 sales in 30 s, with slack), and does not adapt: slower gates need a lower one.
Slowing down for a gate that falls behind would adapt, but then one bad handheld could keep a whole site's sales unsafe. Sales *for other sites* made by a draining till wait their turn in its outbox.

## And then the disk

On an idle machine, three alternating runs of the whole `offline.toml` at `56a832f` gave a p99 of 0.3, 1.3 and 16 s, against 35 to 57 s before. In the two bad ones the machine's host was busy, but in all three
the drain wrote 350 to 530 MB/s, which is all that the disk takes. A gate's row is about 100 bytes, and each cost the disk nearly 600: the journal, and then several pages of a B-tree at each of 450 places, twice.

We reasoned about filing more at a time, which saves a third for four times the memory, and about sorted runs, which make every read look in several places. We built the simpler thing:
SQLite's rows are now [blocks](../../crates/device-store/src/block.rs) of neighbouring records, compressed with LZ4. Bytes written by all gates while one site drains, one run each:

| | written | a gate's database | gates' cores |
| --- | --- | --- | --- |
| a row for each record | 9.3 GB | 43 MB | 3.6 |
| blocks | 4.4 GB | 12 MB | 3.8 |
| and the journal compressed too | 3.4 GB | 12 MB | 3.7 |

The price is that reading one filed record unpacks up to 8 kB, and that `sqlite3` no longer shows a device's rows. They were binary already.

## One till after another

A returning till's recalled rights wait behind its backlog, which on one seed in three made 1.45% of refusals false. Draining the oldest connection first should free some from the first second (`63f2f6c`, removed in `6e09dce`).
In one run each on a busy machine, the backlog took 27 s against 24, and p99 was 7.1 s against 0.65. We think that a till which had finished went to the back of the line whenever it had a few sales at once, but did not find out.
Neither run had false refusals to cure.
