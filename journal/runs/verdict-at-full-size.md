# A verdict at full size

**The problem.** One run of `brightwater.toml` was NOT PROVEN because the read of the root's stock took over 120 s. Another failed in its set-up. Merging took 10 to 20 minutes, and showed nothing until it was over.
None of what follows has yet been run at full size.

## Final reads

A longer limit would make a stuck read cost as much, and [trying a read again](../decisions/changes-taken-back.md) hides a failure. Pages would need a new request, which older builds lack. So a read is still made once, and is waited for
while the proxy delivers at least 1 MiB to its device in every 120 s, for 30 minutes at most. A read that has stalled fails at 120 s as before. A slow one that is moving no longer fails, so the verdict says nothing of how quickly a large read ends.

One run with 180,000 items of the root, 40 sites and three servers passed. Its final reads took about 45 s in all, so only a unit test has yet waited beyond the first 120 s.

## Past sales

640 loaders kept 128 sales each in flight, and did not wait for receipts. That is over a second of the cluster's work, more than a slice's patience, so claims poured onto the root. A smaller fixed number would suit one
machine and one size. Loaders now sell in rounds that end with `sync`, and size each round by how long the last took. A refused sale is tried for five minutes, where it was 20 times.
The old load, with the old 20 tries, is `preload_in_flight`. `loader-overload.toml` passed its one run, with nine servers on one core: 150,000 sales in 79 s.

## The checker

On a real record of 800,000 actions and 600,000 past sales at 40 sites, 73% of the CPU was the walks: each view went back through most of the fleet's past.

| option | |
| --- | --- |
| Reduce the graph to each site's facts | Not built. A chain of foreign edits shrinks to nothing, but every edit that joins two chains stays, and we saw no bound on those. |
| Sweep forwards for eight views at once, and walk only those that fail | Chosen. See `rules/sweep.rs`. |
| Load the files in parallel | Not built. Parsing already is. Building the history is one thread, and would need names that do not depend on the order of arrival. |

| that record, one run each, on a loaded machine | wall | CPU | memory |
| --- | ---: | ---: | ---: |
| walks | 57 s | 238 s | 1.5 GB |
| sweep | 32 s | 81 s | 2.5 GB |

On three records of a planted bug, both found the same 265, 41 and 144 violations of `causal_order`. Fewer checks of that rule are now counted, since the causes of a view that is not walked are not counted one by one.
A store that breaks it in most views still costs all the walks.

**At full size.** We took a real record of 206,000 actions and 312,500 past sales, and made 32 copies under other names of sites, devices and groups. All but one kept only their gates' watches, as a large fleet records few of its tills'.
That has `brightwater.toml`'s numbers: 6.6 million actions, 10 million past sales and 2 million items. On 8 cores that others also used, `seamline-lab check` took **203 s** and 13 GB, of which 158 s was loading. One run.
It has three times as many watches as the real thing, which is harder. Its copies share the names of items and scans, and have no causes between them, which is easier. So we expect three to four minutes, and have not seen it.

The figures need only the timings. They are now printed first, and worked out while the record loads. For the 206,000 actions they took 0.6 s, which scales to about 20 s.
