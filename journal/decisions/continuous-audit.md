# Auditing while nobody looks

**Problem.** A till sold five "unlimited" tickets to an item of one seat, a gate admitted all five, and no metric moved. The audit ran only while a console was open.

| option | |
| --- | --- |
| A scrape counts as a look. | Every server would audit the whole cluster, and all scopes at once, with no bound on the thread's time. |
| Each server audits the scopes that it leads. | A sale's rows are in up to three scopes, and repeats are found across all of them. |
| One server patrols at a fixed share of a core. | Chosen. |
| Audit only what has changed. | Not built. No server keeps a list of changed sales, and repeats and unordered spends need a lasting memory of every grant. |

The server with the highest id among those that it hears is on duty, so no agreement is needed. It rests 19 times as long as its thread has worked. Pacing by rows would not do, since a forger's row can cost 800 times its size.
It takes one scope at a time. A host holds eight cuts at most, and slow walks of many scopes would leave none for a stock report.

Reads used to run on the store's thread. A walk's steps, and reads of 16 keys or more, now run from a snapshot on a thread of low priority, for every console. The store still takes the snapshot, and answers the lists of devices and of quarantines.

**Cost.** One run: three servers on a shared, loaded machine, disks in memory, 64,597 sales and no live trade. Percent of a core, over windows of 10 s.

| thread | between passes | during a pass |
| --- | --- | --- |
| the patrol, on one server | 0.01 | 3.0 to 4.6 |
| readings, on the host that is read | 0 | 0.7 to 1.5 |
| the store, on that host | 0.65 to 0.8 | 0.9 to 1.2 |

The pass took about 60 s: 1,000 sales a second, at under 40 µs each. The longest sampled turn of any store was 1.6 ms, against 0.6 between passes. The patrolling server's memory stayed between 87 and 120 MiB.
The effect on sales at peak load was not measured.

**What remains.** A pass still reads all of history, so a million sales take about a quarter of an hour, and a season takes days. Past a million grants it is quadratic, and holds about 100 MB for repeats and more for unordered spends.
`seamline_audit_age_seconds` says how stale the answer is, and `AuditStale` fires at six hours.
