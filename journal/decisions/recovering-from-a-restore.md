# Recovering from a restore: take everything, show nothing, call the roll

**This is a design. It is not built, and nothing in it has been run.** It is to replace "A refund before its sale" in [one way to start over](one-way-to-start-over.md). Paths are under `crates/`.

## The problem

No group names its causes. A device's last cut stands for all of them, and a device that starts over gives that cut up. So after a plain restore, groups come back in the order in which their devices call.
The test pass on clients' records saw a refund without its sale (K15), two tickets for one seat (K16), half a group (record-3), a gate that forgot a void (record-2), a desk that never delivered (record-4), and a second payout (record-6).

| option | verdict |
| --- | --- |
| A device waits 20 s for the rows that it `rest_on`. This is what runs today. | A timer gives a cause up. Resales, scans and removals name no rows. What waits is on one disk. |
| Servers quarantine just the groups that lack a cause. | Every cut after an absent till's sale included that sale, so nearly all groups would wait. Views would still go back. |
| Each group carries its cut. | Cuts of lost lanes cannot be compared, and stored groups have none. |
| **Merge every group, and show none until every writer is back.** | Chosen. Late groups already commute (`store/src/state/{late,orphans}.rs`), so only showing needs an order. |

**Why it is safe.** A cause of a group is in the backup, or is a group of a device on the roll, or is an operator's change. A device is *back* only when all that it ever had covered is merged.
Lost changes of operators are noted where they were made. So when all are back and nothing is noted as lost, the state includes every lost cut's edits. The first cut then has every cause, and takes no view back.

## Rows

All are in the root, and of format 35. The types go in a new `cluster/src/recovery.rs`, and `Current::is_recovering()` is the one question that others ask. Keep the value in `ClusterMap`, beside the placement.

| key | writer | value |
| --- | --- | --- |
| `$recovery` | `restore`, and then the root's seam, by `Decree` | `Recovery { id, cause, stage }`. `id` is the incarnation and a count. `cause` is `Restore { backup: Frontier, is_torn }` or `LostHistory`. `stage` is `Open` or `Ended { after: Position, is_accepted }`. |
| `$roll/ID/DEVICE/due` | `restore` | Its name and home, and whether it is known to have enrolled. After lost history, every `Enrolment` row counts as one. |
| `$roll/ID/DEVICE/said/LIFE` | the host that it calls | `Answer { identity, number, seen, wants }`. No `wants` means back. |
| `$roll/ID/lost/N` | `restore` | One change of an operator that the backup lacks, as text. |
| `$accepted/ID/…` | the root's seam | A copy of each entry that the operator gave up. These rows stay. Retention deletes `$roll/` once its recovery has ended. |
| `$enrolled/INCARNATION/HOME` | the home's seam, in the decision that enrols | A counter. The device's own number goes in `$number/DEVICE`, in its home. |
| `$retired/DEVICE` | a host, at `ToServer::Retire` | Nothing. It follows the device's last group in that lane, and hosts take no new run from the device afterwards. |

Hosts write their rows as `sealing_keys::note` does: the dot comes from the edit, so repeats merge once. An answer replaces the earlier ones of its life that the host has. A device gets at most eight lives, and is `PutBack` from the second.

A `Want` makes a device *short*:

| want | when | clears |
| --- | --- | --- |
| `Gap` | `Verdict::Gap` | if another copy brings those groups |
| `PutBack` | Its files were restored or salvaged, and the backup lacks its `healed` cut. | never |
| `Quarantined` | Its late groups are in custody. | when they are accepted, or it is discarded |
| `LostScope(scope)` | Its outbox edits a scope that the cluster lacks (K73). | when the scope is made |
| `LostStock(items)` | No seam remembers a stock request that it made after the backup. | never |
| `OldLibrary` | Its link has format 33 or 34, so it cannot say whether it was put back. | when its app is updated |

## Messages

All are appended, and sent on links of format 35 only.

- `ToServer::Report(Report)`, before `Hello`, beside `Past`. It has:
  - `last: Option<OwnGroup>`, the last group that it had committed when it last started over, or else its last covered one.
  - `number`, and `seen`: for each incarnation since a backup last had its cut, each home's highest number.
  - `healed`, if `Table::Gap` is set: the first cut that it was shown after it had heard every receipt. Without this, one salvage would make a till short in every later restore.
  - `stock`: the id, scope and items of each stock request that it has sent, until `BackedUp` passes it or it is refused. The device saves this before it sends the request. Past 256 it keeps only a count.
- `ToDevice::Enrolments { own, highest }`, before `Welcome`, and before any cut in which a counter has changed. The device stores it with that cut.
- `ToDevice::Recovering`, after `Welcome`. `status` then says `waiting_for: recovery`, and the device answers its app as it does offline.
- `ToServer::Retire`, which `move_to` and the commands' temporary devices send when their outbox is empty.
- `ToServer::WhichMerged(id, scope, dots)` and its answer, for "Views".

## While it lasts

`answer_hello` (`sync/src/sessions/admission.rs`) gives a session the new `Phase::Recovering`. `Phase::Delivering` will not do, since it rejects the reads and claims that an old device sends after any welcome.

- Uploads are checked, merged and given receipts as now. So what waits is on two servers.
- No cut covers a group, so each new connection would upload the whole outbox again, and an app that runs briefly would never finish. The host therefore first sends `Marks`, from `cuts/late.rs`, and a `Receipt` for the last of them.
- No `Cut`, `Stage`, `BackedUp` or `Erasures` is sent. Reads, claims and stock requests get `unavailable` at once, and not through `tell_after_cut`. `Watch` is ignored.
- `Canvass`, `CheckIn`, renewals and topologies work as in `Phase::Open`, so gates hear of revocations, and find their neighbours.
- The console refuses its books, stock and audit, since a resale that is ahead of its refund would raise false alarms. Enrolling, rulings, `accept`, repairs and backups work. `erase`, `export`, `import` and `archive` fail at once, and name the recovery.

The host writes the device's answer once every group up to `Report::last` is merged. For an old device, that is the end of the late runs in its last greeting. So the answer follows those groups in the log.

**Outside a recovery,** a session with late groups stays in that phase too, until they are merged. No view then lays a late group over a cut that has replaced it, which is record-3.

## The end

The root's leader judges the roll at each tick, in a new `control/src/recovery.rs`. It ends the recovery by itself when all these hold:

1. Every due device has answered, and no answer has a want.
2. There is no `lost` row.
3. For each home and incarnation, every number up to the highest that any answer has `seen` belongs to the backup, to an answer, or to a command's retired device.

The decree names the leader's cut as `after`. A server goes on recovering until its own cut includes that one, since another voter may be the first to put the decision in a lane. It then dismisses those sessions with `TermsChanged`, and they call again.

Until then `restore`, `status`, the alarm `Recovering` and the console all say: "Let every device sync. `seamline cluster recovery` lists what is missing." That command lists the absent, the short with each remedy, the lost changes, and first of all the gates of formats 33 and 34, which will forget.
With `--accept-losing-edits` it prints the list, and sends a hash of it in a new order. The leader refuses if the list has grown. The `$accepted/` rows are written before the decree that ends it, and `LostHistory` is raised from them. **No timer ends anything.**

A device that returns after the flag delivers as usual, and its `$accepted/` row goes if it is not short. What it rests on was accepted as lost. So the marks of a lost sale stay, and must also cover the ending or transfer of a line that the order lacks (record-6): see `Broken::lost` and `lost_sales` in `tickets/`, and `is_stray_heir`.

## Who is on the roll

`restore` makes it, in a new `control/src/backup/roll.rs`, from the backup's enrolments and the directory's `ids`. That list must gain each token's role and expiry, and the tokens of `ClusterDirectory::token`, which it now lacks.

| device | due? |
| --- | --- |
| No edition of its role may write or change stock. | no |
| Retired, revoked or discarded in the backup, and not reinstated since. Nothing later of it was shown. | no |
| Accepted as lost in the backup. | yes, since it may have come back after the backup. To end that, revoke it. The flag's output says so. |
| Moved after the backup. | Yes. The handheld [keeps its former self](../bugs/K3-moved-till-loses-its-sales.md), which answers. `move` is never refused for want of a backup. |
| Revoked or discarded after the backup. | Yes, since others saw its sales. `restore` only revokes it, so that it can deliver into quarantine. |
| A token that had expired unused when the backup was taken. | no |
| Any other token. | Yes. Nothing can tell an unused token from an absent till. `recovery --unused NAME` strikes one off, and is refused if rule 3 then fails. |
| A command's temporary device. | No. The command notes its number in `ids`. |
| The importer. | No. `restore` copies `DIR/importer`, and merges its kept groups itself, since nobody would open it. Share the making of a late group with `Uploads::admit`. |

The list finds the last device to enrol, which numbers cannot. Numbers find the devices of another copy of the directory, which the list cannot. A device that escapes both was seen by nobody who is back, so nothing shown rests on it, and its units are frozen.

`import`, `release-frozen`, `accept`, `release`, `remove-row` and `archive` append a line to a new file, `DIR/changes`, before they act. A line has a text, and a row or a dot by which `restore` tells whether the backup has the change. Each that it lacks becomes a `lost` row.
The console has no directory. Its changes raise a counter in the root, which travels in `Enrolments`, and a `seen` count above the backup's is a loss with no name.

## Views

With no flag, the first cut takes nothing back. After the flag it may, and two decisions must not follow it.

- **Gates.** The first cut after starting over keeps each shape's old rows, in place of handing them to `tidy`. A chore moves those that the cut lacks to `Table::Remembered`, and deletes the ones that `WhichMerged` says were merged, since somebody removed those on purpose.
  `View::remembered(scope, prefix)` reads both places. `Entrance::find` adds their endings and scans, as it adds hints. Ordinary reads do not, so replicas stay identical. A row goes when its version arrives, its shape is unwatched, or an erasure names its sale.
- **Desks.** `Till::standing` reads remembered endings too. A desk that only fetched an order has no rows. So reading one order that has an ending writes a memo of its ended places, which `forget_day` deletes.

## Lost history, and thieves

A device that names a lost cut may be lying, and must not stop a healthy cluster. So each bookmark carries a code under the cluster's key, as built in commit `24c63572`. Old devices bring that back unread.

- When `LostCuts::judge` finds a cut lost and its code is true, the host asks the root to open a recovery. The device waits until that host's cut has the row, and only then starts over. So every cut that has a late group has the row too. `on_cut` closes open sessions before it sends such a cut.
- Devices that lost nothing answer without starting over.
- The end records the lanes that it has settled, in `$settled/LANE`: all that began before it. A claim on one opens nothing, so a thief cannot replay a true code.
- With no true code, the device starts over as it does today, and raises the alarm. Quarantine would shut out an honest till that a false server had deceived, and a thief can upload the same groups anyway.
- A server that was shut out still knows the key. If there is one, a true code only raises the alarm, which tells the operator of `recovery --open`.
- Nothing is frozen here. No stock is granted during the recovery, which is the fix of K28, and ending it early needs `--accept-selling-twice` too.

In a recovery, a thief can only stay away or say that it is short. Either forces the flag, under its own name.

## A second restore, and going back

Each plain restore calls a new roll. No cut was shown meanwhile, so devices have dropped nothing, and their reports are the same. `--go-back` opens no recovery, but calls the roll again if its backup has an open one.

A plain restore of a backup of format 33 or 34 begins at format 35. All servers start afresh, so no upgrade is rolling. To go back to an old release, restore with that release.

## Stock, and torn backups

Late sales are booked while the recovery lasts, [as debts if need be](late-sales.md). No release or addition is taken until it ends, so both count every sale. Stock stays frozen afterwards, as now.

A backup with set-aside rows has half of some groups (K8), and hosts skip a group that its home has. If `is_torn`, they put every late group in the lane. Each scope merges it once, so the halves are mended before anything is shown. A device that has dropped any group is then short.
A pair of partial backups that does not fit (K36) is still refused. But the whole backup alone is then safe, since the roll waits for the far side's devices.
A till whose seals prove nothing (K72) still needs `accept`. The list names it with that command, and accuses it of nothing.

## Steps

Steps 1 to 4 must land together. Each later one stands alone.

1. The rows, and the roll in `restore`. The files `ids` and `changes`.
2. `Phase::Recovering`, `Report` and the answers, in a new `sync/src/sessions/recovery.rs` and in `device/src/replica/past.rs`.
3. The judge, the order, `cli/src/cluster/recovery.rs`, the alarm and the console's banner.
4. Delete both `causes.rs`, `Table::Causes` with its records, and `rest_on`. The changelog's upgrade step is "delete the call: every cause is now awaited". Promises 22, 23 and 76 gain "except during a recovery".
5. Enrolment numbers, and `Retire`.
6. The memory of gates and desks, and record-6's marks.
7. Lost history. Then delete the list in `LostCuts`, and read `$bereft/` as `$accepted/`.
8. `is_torn`.

The simulator's operator gives the flag only when a device is gone for good, and its oracle then excuses only what the list named. The audit's rig stops passing `--go-back`.
Give each of these a fail point: a cut during a recovery, an answer before its last group, an end with one device absent, and an end before `after`.

## What it costs, and what it cannot do

Until the end, nobody sees another's new edits, and no stock is granted. Gates have only their neighbours. A fleet of 18,000 will always need the flag. A small one needs it only if something is absent or lost, or an app is out of date.

- When an absent till has the only copy of a cause, promises 4 and 23 cannot both hold. The right answer wins.
- If two copies of one till ran after the backup, and only the original returns, nothing knows of the other.
- Servers whose disks all went back look merely restarted, until a device that saw more calls.
- After the flag, a gate of format 33 or 34 forgets.
