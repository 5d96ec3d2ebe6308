# second-1: under steady writes, a forged row stayed at hosts and gates until a lull

**How it showed.** A till gave one dot to two groups across a partition, and other tills wrote ten times a second. The alarm named it, but a gate still showed the odd row a minute later.
So did the outvoted host, and the gates of a host that had lost its disk.

**Cause.** Hosts compared digests only if their marks were equal. Under steady writes a peer's digest is out of date when it arrives, so no host was outvoted, and no doubt was lifted.

**Fix.** While a scope is in doubt, a host's report says which cut its digest is of. And each host notes what every batch adds to the scope's marks and to its sum of groups, neither of which depends on the order of batches.
It adds to a peer's digest those that the peer lacked. If the marks are then its own, it compares the groups. If not, it waits for the next report.

| option | why not |
| --- | --- |
| Keep one's own recent digests, and find the peer's marks among them | We built it. With a write every 3 ms, no two hosts were ever at one cut. |
| Have devices reload now and then | Hosts would go on differing. |

**Cost.** A report has one more field, of one byte unless a scope is in doubt. Meanwhile each of that scope's groups is hashed twice, and a host keeps up to 0.6 MB for each lane that edits it.
No comparison is made across a late group. Rows that differ with the same groups, which only a bug could cause, are still compared only in a lull, and a doubt about them can be lifted before that.

**Test.** The scene `a_forged_row_goes_although_writes_never_pause`, with the fail point `hosts-compare-only-in-a-lull`.
