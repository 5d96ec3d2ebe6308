# What a device costs

## The problem

On one 32-core machine, `peak.toml` had a tap-to-gate p99 of 8 to 90 s at the baseline, with only 24 cores busy. The servers used 4 of them. The
devices used 18, and wrote to the one disk as fast as it would go, so that every sync on the machine queued behind them. On real handhelds the
same work is battery and flash wear.

A profile of a quarter-size run had no hot function. Allocation was 23%, SQLite 18%, the runtime 15%, and the kernel most of the rest. With thousands of
processes, each wakes to cold caches, so a cut cost a till about 500 µs however little was in it. The thing to cut was wake-ups and pages.

## What we changed

**Fewer cuts.** Four in five went to tills, to show a neighbour's order or the echo of the till's own spend within 25 ms. Nobody waits for either. A shape now
says how fresh it must be (`watch_every`), and ticketing asks for orders every 500 ms. New and recalled rights are still sent at once. Devices also
acknowledge every fourth cut instead of each.

**Small batches are stored whole, and filed later.** A cut used to be one SQLite transaction that put each row in its place, and so wrote a page for each row. It is now
one row in a table of recent batches, read from memory, and a later transaction files them all.

We considered keeping cuts in memory alone, since they need no sync. But then a killed gate would come back having forgotten a refund that it had shown.

**mimalloc**, for the binary.

Quarter-size `peak.toml`, one run each on a busy machine: tills went from 3.8 cores to 2.2, and cuts from 7,400 a second to 4,500. The full workload's figures, from
alternating runs, are in [../docs/benchmarks.md](benchmarks-before-0.1.0.md).

## What we got wrong

We first filed after 48 kB, reasoning that a gate list grows at one place for each *stall*, so that 400 rows would share 50 pages. But a sale's id begins with its till's
name, so it grows at one place for each *till*, and 400 rows still had 400 pages. It didn't show in a 30 s run, while the lists were small. In a 90 s run on six machines, writes
climbed from 40 to 150 MB/s on each. And the first A/B at full size, with 48 kB, raised throughput but showed no gain in latency at all: p99 was 8, 13 and 117 s, against 8, 20 and 90 s.

Filing after 768 kB, with 2 kB pages, held writes at 40 to 80 MB/s a machine over 180 s, at a higher rate of sales. It holds a gate up for some 20 ms every dozen seconds.

A site's gates all get the same rows, so they all filed at the same moment. Each device now draws its own limit, from 1 to 4 MB. In one run each of `peak.toml`, on a machine with 5 to 7 cores
of other work, p99 went from 1,028 to 543 ms, and writes from 404 to 343 MB/s. We expected more: most of the bytes turn out to be the log's pages for each small batch.

We also tried sending gates a cut every 50 ms instead of 25. That run was swamped by other work and does not count, so the question is open.

**We trusted one machine too much.** Those runs were on a Xeon. On an idle EPYC, `a20ae74` had a p99 of 6 to 12 s in three runs, not 1 s.
We don't know why, and have not tried the drawn limit there.

## What was left

Both are taken up in [one-sync-for-a-sale.md](../decisions/one-sync-for-a-sale.md).

A sale is two syncs, one of the database and one of the witness, and `peak.toml` makes about 45,000 writes a second on the one disk. If the witness file were a small redo log,
it would be the only thing to sync, and the database could follow at leisure. We have not built that.

A refused request in a rush costs its till about 300 µs: two cold wake-ups, JSON and TLS. At 50,000 a second that is 15 cores, on top of the 7 that the lab's proxy needs for them and the
ordinary trade. So `flash.toml` does not fit one 32-core machine, although the servers need only about 100 µs for each.
