# Loading a season in bulk

**The problem.** No run had the target's 200 GB. Past sales were made by tills, which would take at least 22 minutes on 30 servers, with every server logging every sale. The record and the checker also kept each past sale.

**The floor.** In `season.toml` a server hosts four sites, or 20 million sales. It must write them once, which is 8.5 GB.

**The options.** Only the first and the last were built.

| option | why, or why not |
| --- | --- |
| Tills | It stays for small pasts, for older builds, and as a test of overload. |
| Make a backup, and restore it | The file would have to reach every machine. A restore also freezes all stock, and marks every grant as from before a restore, which the audit and refunds treat apart. |
| Write rows from a template | It would be several times quicker, and a second copy of ticketing, escrow and the merge, which would drift. |
| Run the store's own seams, ticketing and merge in memory, on each host, from the seed | Chosen. |

Sales are made in the order of their names, so their rows leave memory at once, for one sorted file in each book. Rights, loans and items stay until the site is done. A site's slices of the tour's items are in the root's listing, so sites need
nothing of each other. The few sales that a keeper must lend are made first, alike on every host. The server needed one change: a first incarnation may start at a genesis cut, as a restored one does.

**What it costs.** These are single runs on a machine that was busy with builds, without link-time optimisation.

| | one server of `season.toml` | `seamline-lab season` |
| --- | ---: | ---: |
| sales; items | 20.0 million; 290,000 | 18.0 million; 2 million |
| live data; files | 22.2 GB; 8.5 GB | 20.3 GB; 7.8 GB |
| the lab's memory | 3.8 GB | 4.1 GB |
| time on four threads | 390 s, of which the first 12 million took 120, before the machine's load passed 150 | 238 s |

On four idle cores a sale takes 36 µs. The merge has 33% of that, ticketing and the customer 33%, the seam 17%, and compressing and writing 6%. No function of ours has over 5% of its own, so it was left there.
Moving rows out after every 32 grants, and not after each stall's day, was meant to keep them in the processor's cache. It made no difference that could be told from the noise, but it bounds the memory.

With the catalog loaded too, its 2 million items take 2 s of the set-up, to be recorded.

**What went wrong.**
- The first servers never served. The lab's topology listed no servers, so none counted as a host of the root.
- The test that compares a past sale with a till's found a row missing: `$sealed/<device>`, which a server adds at a device's first sale.
- The customers had ten surnames and five streets, and their sales took 372 bytes on disk. With 8,000 of each, and postcodes, they take 424. No real orders were at hand to compare.
- Each loader told all hosts of every item that it had sold, which would have been 1.8 million entries in one notice. Each host now counts those itself.

**What the past lacks.** It has no scans, refunds or notes, and no second copies of batches, since all of it is below the floor. Its files are one sorted run, where a server that had really traded would have up to 24, so reads of it may be a little quick.
