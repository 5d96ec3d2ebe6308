# Erasures that bind later rows

**The problem.** An erasure named versions. A note, a transfer or a confirmation that was on an offline till [came afterwards](../bugs/design-9-erase-left-the-buyer.md), whole. Yet the sale lives on, and a ticket that is passed to somebody else next week must keep its holder.

Only the last option was built. The others were weighed on paper.

| option | why not |
| --- | --- |
| Bind the sale for ever. | Later notes and holders would vanish in silence. |
| Blank in the merge. | Every write of an order would look for an erasure, and the till would get no record by which to blank its kept group. |
| Have the server that takes an upload compare the erasure with the device's last cut. | It misses a server that has not heard, and the quarantine. After a restore, every kept group looks old. |
| Have the till erase its own rows. | It misses old releases, and a till that is lost after its upload. |
| **Date notes and transfers, and have hosts erase the earlier ones.** | Chosen. The verdict depends on the row and the erasure alone, so hosts, the quarantine and archives share one function. |

A lasting erasure is stored as an erasure of no bytes, whose version holds the clock. So roles, the directory's list, a restore and `--go-back` needed no change.

Hosts go round those records instead of watching new rows. That adds nothing to a sale and keeps no state, and it reads at most 128 rows a tick. By that budget, a round takes a second for each 300 or so erased sales. It was not measured at scale.

**What it costs.** A late row is visible until the next round. A wrong clock moves the line between earlier and later. A row with no date [is spared](../bugs/doors-9-erasure-takes-later-rows.md), so a late note from a device of format 34 stays. A late transfer cannot be matched against a person, since the record would then need a hash of the very details that were erased. A tampered till can backdate notes on an erased sale, and each makes devices purge, as any erasure does.

## Telling devices the date

A wrong clock [took the later note](../bugs/doors-9-clock-erasure-takes-later-rows.md) of a device that had synced, but had not read the order. Only the last option was built.

| option | why not |
| --- | --- |
| One row with the latest date of any erasure. | One eraser whose clock is years ahead would misdate every note of the fleet for as long. Servers would have to write the row, at uploads and at restores. |
| Fetch the sale's erasures at each note. | It misses a device that synced, and then went offline. |
| Let devices watch the lasting erasures themselves. | Earlier servers forbid it, and it shows every site's sale ids to every till. |
| **A second record, the dateline, under one fixed writer.** | Chosen. It is an ordinary erasure of no bytes, so earlier servers take it, restores repeat it, and any role may watch it. Its key is a hash. |

It costs each till that may write orders about 100 bytes for each erased sale. Hosts add the dateline of an eraser that wrote none.

At first every note, transfer and erasure scanned them all. This is one run on a busy machine, with a new till:

| | first sync | folder | memory after syncing, and after notes | first note | each later note |
| --- | --- | --- | --- | --- | --- |
| no datelines | 0.06 s | 0.3 MB | 46 MB, 47 MB | 1 ms | 1 to 2 ms |
| 26,000, scanned | 0.4 s | 2 to 4 MB | 57 MB, 61 MB | 83 ms | 57 ms |
| **26,000, followed by a live query** | 0.4 s | 2 to 4 MB | 54 MB, 68 MB | 167 ms | 1 ms |

A record's key is a hash that includes its date, so no lookup can find a sale's. An eraser has the order, and goes by its markers alone. A dateline also slows a bulk erasure: one device delivered 124 groups a second with them, and 184 without.

An archived sale gets no dateline, since only a stray note can still come for it. One that a sale got in the books stays after its archive. Hosts could remove it, but its group merges once, so none could add it again.

## The rules in full

- **Matching.** Fields match apart from case, spacing, invisible characters, and a keyboard's digits, apostrophes and hyphens. A `matching` that is `null`, or has no field or a blank one, is an error. A name without its stamp must fit just one sale, on the servers and in that day's archives together, or nothing of that name is erased.
- **Later rows.** Hosts also erase the confirmation of an abandoned sale. Notes and transfers that are made after the erasure are kept. Clocks decide which is which if their device has not synced since the erasure, or if the sale is archived.
- **Declined sales** name nobody on the servers, so `--matching` has tills forget the buyers of all declined sales.
- **Archives.** The directory's file `archives` remembers them across a restore. A till keeps its own takings until `forget_day`, and its edits while it has room, and `erase` reaches those through the archive.
- **A restore** repeats the erasures in the directory's file `erasures`. `erase` and a whole `backup` fail if they cannot update that file. A later erasure comes back only with the device that made it, or with the till that sold.
- **Devices.** A gateway's files keep the details while another program reads its `changes.db`. A revoked device that calls blanks its delivered edits, but not its outbox, the rows that it watched, or sales that had been pending.
- **Quarantine.** A restore from before an `accept` or a `discard` brings those uploads back. A discarded upload that has the details loses all its contents. If that discard is undone, that upload and the till's later ones wait for the till.
