# Upgrades: a cluster has a format, and its handshakes spread it

**Problem.** [One number](formats.md) named every encoding, and a build refused any other. After its first advance sale a festival could take no fix, and an offline till's sales would never have arrived ([limits-15](../bugs/limits-15-no-upgrade.md)).
Release 0.1.0 is out, and nearly every open fix changes an encoding.

**The rule.** What is replicated, signed, hashed or sent only grows: variants at the end, new types, new keys. So a new build reads everything, and a `Format` is only ever a reason not to write or send.
That needed no reader of an old encoding at all. A merge may never depend on the format, since two hosts can merge one group on either side of the switch.

## Where the cluster's format lives

| option | verdict |
| --- | --- |
| A row of the root, which only rises | The plan, and not built. A server with an old or empty disk logs and acknowledges batches before it has merged the row, so it would hold data of 34 under a stamp of 33, and the old binary would take that for damage. The row would also need the root's quorum, and rules for a force and for a state that is rebuilt. |
| A field of the placement | Format 33 rejects trailing bytes, and the same objections hold. |
| **A file in each data directory, spread by the handshake** | Chosen. A server at 34 offers its peers only `seamline/34`. The old binary gets no link. A new one that is behind notes the format durably before it reads the link's first message. No seam takes part, so a force cannot take the format back. |

`finalize` has two steps, so that a kill leaves no trap. First every member's stamp keeps the old binary out, while the cluster stays at 33. Only then does any server move on.
With one step, a kill could leave one server at 34 while the operator rolls back the others.

A device stores the latest format that a link has had, and leaves a link that is below it, since it may have saved edits that only the later format has.
That made one more case: servers that all start empty would stay at 33, and their devices would wait. So they take the latest format when nobody remembers the placement, as a restore does.

## A device's files

They only gained kinds of record, so the new build reads them as they are. At first their number stayed at 33, which would have let an app be rolled back.
But the old library would have ignored the new records, and its salvage would have dropped them. Now the flush at an open relabels the database, in the page that it writes anyway.
The schema's comment is relabelled too, or the old salvage takes the new number for damage and "mends" it.

## Reports

`Status` and `Counters` travel in format 33, so they could never have gained a figure. A frozen copy of each was the alternative. Instead a new field is `json_only`, and a new console asks a new server for JSON.
It learns that the server is new by offering only `seamline/34`, which a new server accepts from an operator even at 33.

## Measured

All on one machine of 32 cores that other builds kept at a load of over 130, with disks in memory. So the times are no figure for real disks.

| run | result |
| --- | --- |
| `scripts/audit upgrade --calm --tills 10 --sales-per-s 25 --seconds 6`: six servers, upgraded, rolled back, upgraded and finalized | 29,466 sales from held rights, and none failed. Tap to gate had a p99 of 103 ms, and of 161 ms in the worst 5 s. One run. |
| `scripts/audit upgrade --seconds 20 --seed 2`, with 25 faults of servers | Every rule kept. The killed `finalize` left format 33. In another run it left 34. |
| `scripts/audit migration` | 89 kills and 89 power cuts, one after each write of the first open and sale. No till was taken for a restored one, or lost anything. |
| `seamline-sim --upgrade --seeds 300` | None failed. |
| `scripts/build-old-release` | 18 minutes of CPU. It links the current build's RocksDB. Sharing the whole target folder was rejected, since the old crates have today's names and would replace today's binary. |

Release 0.1.0's SDK tests and examples, and the programs of its README and guides, were run once against this build. One test differed: tills that share a name are now told apart in a site's takings.

**Not proven.** The audit's workload does not reach forced seams, quarantine or forgeries while the releases are mixed. The golden festival has the first two, but only the new build opens it.
