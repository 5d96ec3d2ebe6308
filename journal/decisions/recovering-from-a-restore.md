# Recovering from a restore: take everything, show nothing, call the roll

For a restore, this replaces "A refund before its sale" in [one way to start over](one-way-to-start-over.md). A larger design came first, which commit `0dc1495b` has, and it was [attacked on paper](../runs/attacking-the-recovery-design.md). Numbers in brackets are that attack's counter-examples. Paths are under `crates/`.

## The problem

No group names its causes. A device's last cut stands for all of them, and a device that starts over gives that cut up. So after a plain restore, groups came back in the order in which their devices called.
The test pass on clients' records saw a refund without its sale (K15), two tickets for one seat (K16), half a group (record-3), and a desk that never delivered (record-4).

| option | verdict |
| --- | --- |
| A device waits 20 s for the rows that it names with `rest_on`. This is what ran before. | A timer gives a cause up. Resales, scans and removals name no rows. What waits is on one disk. |
| Servers quarantine just the groups that lack a cause. | Every cut after an absent till's sale included that sale, so nearly all groups would wait. Views would still go back. |
| Each group carries its cut. | Cuts of lost lanes cannot be compared, and stored groups have none. |
| **Merge every group, and show none until every writer is back.** | Chosen. Late groups already commute, so only showing needs an order. |

**Why it is safe.** A cause of a group is in the backup, or is a group of a device on the roll, or is an operator's change. When every such device has delivered, and none has lost anything, and no change is lost, the state has every lost cut's edits. The first cut then has every cause, and takes no view back.

## What is built

`cluster/src/recovery.rs` lists the root's rows. There is one under `$missing/` for each thing that the recovery waits for.

1. **`restore` writes them** (`control/src/backup/roll.rs`). A device is due if the backup has its enrolment, or the directory's `ids` has its token. Excused are roles that only read, commands' own devices, and devices that the backup shows as moved or revoked, unless a later `accept` or `reinstate` was noted [11].
   `import`, `archive` and `remove-row` note themselves in the directory's `changes`, with a cut. Each that the backup lacks gets a row. So does a backup with set-aside rows [14]. A backup of an open recovery passes on its roll and its rows, also to `--go-back` [1].
2. **Hosts merge uploads and give receipts, but send no cut** (`sync/src/sessions/recovery.rs`). Reads are `unavailable`. Claims and stock requests get no answer. A library of format 35 is told, and answers its app as it does offline. Servers show consoles no app's rows.
   The host sends marks that stop one group short, so a device skips what it has delivered and still gets a receipt [13].
3. **A device reports what it cannot bring back** (`device/src/replica/report.rs`): that it was put back or salvaged, its last 64 stock requests, and the last count of enrolments that it was told. Its host adds a row for each loss at the greeting [18].
4. **The host removes the device's own row** behind its last late group. It does not for a barred device [6], nor for a library of format 33 or 34.
5. **Any server whose cut has no such row ends the recovery,** with a group in its own lane. `cluster recovery --accept-losing-edits` has one server do so anyway. The rows that are left raise `LostHistory`. No timer ends anything.

Outside a recovery too, a device gets no cut until its late groups are merged, unless it reads from a cluster that was never restored. A device that was on no roll, and calls after a recovery ended by itself, delivers into quarantine [7].

Lost history opens no recovery [2 to 5, 15]. It only [puts stock in doubt](../bugs/K28-lost-grant-sells-again.md).

## Where it departs from the first design

| the design had | what is built | why |
| --- | --- | --- |
| A decree of the root's seam ends it, with a cut to wait for. | A group in the judging server's lane. | Every cut with that group includes the cut that was judged. It needs no leader. |
| Rows for the due, for each answer, and for what was accepted. | One row for each thing missing. | The end is a test for an empty prefix, and what is left is the record. |
| A new phase of the session, and a new connection at the end. | The session's feed is paused. | The fleet need not call again at once. |
| The flag carries a hash of the list. | It carries none, and the command prints the list afterwards. | Nobody reads the list between the two steps of one command, and a thief could have had the flag refused for ever [12]. |
| A number for each enrolment, by home. | One counter. | Every listed token is due anyway. So it is enough to know that more enrolled than the list explains. |
| A device keeps stock requests until a backup has them. | It keeps the last 64, and `restore` copies the backup's outcomes to the root. | A backup is one cut, so the latest stand for the earlier [17]. |
| `ToServer::Retire`, after which hosts refuse the device. | A former self says that it has moved. Nothing is refused. | A move that fails must leave the till working [16]. |
| `--unused`, wants that clear, and `restore` merging the importer's groups. | None. | Each only spared the operator the flag. |
| `rest_on` and its wait of 20 s are deleted. | They stay, for lost history alone. | That opens no recovery, so without them a refund would show first even with its till in touch [5]. |
| Stock requests are refused meanwhile. | They get no answer. | A request that is repeated across the restore may be in the backup, so a refusal could be false. |

## Wrong guesses

At first a host noted a device as back at its next tick, up to 0.6 s after the last receipt. The case of record-4 closes the desk at its receipts and destroys that host's disk, and the recovery then waited for a desk that had delivered everything. The note now shares a batch with the last late group.

A stock request first failed if its device could not note it. Five of the simulator's first 250 seeds met that on a full disk. The note now waits in memory.

## What it costs

Until the end, nobody sees another's new edits, no stock is granted, and `sync` waits. Gates have only their neighbours, and a new gate has no list. With every device in touch that lasts as long as the slowest upload. Otherwise it lasts until the operator acts.
A fleet of 18,000 will always need the flag. A small one needs it for an unused token, an app of an earlier release, a device that was revoked or put back since the backup, or a change to stock since then.

A device whose late groups are in quarantine gets no cut until they are accepted. A stock request costs its device a write. Each enrolment costs a small group, and a few bytes to every connected device.

## What it cannot do

- When an absent till has the only copy of a cause, promises 4 and 23 cannot both hold. The right answer wins.
- A till that lies, or went back with its whole disk, counts as back. If two copies of a till ran after the backup and only the original returns, nothing knows of the other.
- With an old copy of the directory, a command's later change is not named. Nor is a stock change by a library of format 34, if that app is updated before it calls, or by a device that is closed before its full disk has room.
- After lost history without a restore, late groups still show in the order in which their devices call.

## What earlier releases leave on the roll

- An app of format 33 or 34 cannot say whether it has lost edits, so it is `old_library` if it called a server of an earlier build.
- An app that was updated after the backup is `unrecorded`. The old app may have changed stock or followed a `--go-back`. If it was of 0.1.0, it may have been put back or started over, and it kept only the last 4 MiB of what it had delivered.
- A device has a `gap` if it gave edits up at a `--go-back` that the backup predates. So does one that dropped edits because a later backup had them, while it and its server ran an earlier release.
- Commands of 0.1.0 and 0.2.0 noted no changes. So a backup from when any server still took them always lists a lost change, and waits for revoked tills.
- A token that 0.1.0 made is `unlisted` if the backup lacks it.

## What a restore takes from the directory

Rulings since the backup are lost, except the revocations, discards, shut-outs, reinstatements and roles that `cluster.toml` has. If that file is of a later incarnation than the backup, a reinstated device is revoked again, and `restore` names it. The recovery's flag first repeats each `accept` that the directory has made since the backup, and fails while the site of one has no host.

The record that a token was used is lost, and its device is enrolled again when it calls. That is why no token from before the restore enrols anybody.
