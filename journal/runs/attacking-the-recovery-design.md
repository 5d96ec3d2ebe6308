# Attacking the recovery design on paper

This is a model's check, on paper, of the first design for [recovering from a restore](../decisions/recovering-from-a-restore.md). **Nothing was built or run.** The schedules come from reading the design and the code at commit `816c205f`, and the amendments are untried. Paths are under `crates/`.

No schedule broke the central idea, which is to merge every group and show none until every writer is back. The faults are in who is on the roll, what counts as back, and what opens a recovery. The worst come first.

## What it was checked against

| requirement | broken by |
| --- | --- |
| Nothing is shown before its cause. | 1 to 7, 9, 11, 14, 15 |
| What waits is on two servers, and the wait ends when its cause comes or the operator gives the flag. | 12, 13, 18 |
| A view never goes back, and a gate forgets nothing even after the flag. | 7, 10, and each early end in the first row |
| Stock counts every sale before anything is released or added. | none after a restore; 5 after lost history |
| Every loss that can be known is named. | 1, 6, 7, 9, 15, 17 |
| Honest devices are not accused or shut out. | 16, 18 |
| No device's word alone stops a healthy cluster. Otherwise the stock in doubt is frozen. | 2, 5 |
| A caller of `rest_on` keeps working, or has an upgrade step. | 5 makes the step's wording untrue |
| A small cluster whose devices all return needs no new step. | 19 |

An earlier draft left five holes. None is wholly closed.

| hole | still open by |
| --- | --- |
| The highest enrolment is absent. | 7, 15 |
| "Back" needs a device's last group. | 3, 9 |
| Retired, moved and discarded devices are off the roll. | 1, 11, 19 |
| A till can move in a cluster with no backups. | It can, but see 9 and 16. |
| A desk remembers a refund after the flag. | 8 |

In the schedules, *the usual pair* means that a till sells after the backup, and a desk sees that sale and refunds it. *The flag* is `recovery --accept-losing-edits`.

## Wrong answers, and stopping a healthy cluster

### 1. A backup taken during a recovery drops devices from the next roll

1. After backup B1 comes the usual pair. The till is then mislaid, and revoked.
2. B1 is restored. `restore` writes the revocation into the new state. The till is due and absent, and the desk delivers its refund.
3. The nightly backup B2 runs during the recovery. B2 is later restored.
4. The till is now "revoked in the backup", so it is not due. The recovery ends by itself, and shows the refund without its sale.

A token that was used after B1, and expired before B2, drops off in the same way. `is_torn` is lost too, since B2 is one cut of a state that still has half groups.

**Amendment.** If the backup has an open recovery, the new roll starts from that one's due rows, lost rows, wants and `is_torn`. Every test of "in the backup" goes by B1.

### 2. A thief's old bookmark stops a healthy cluster

The code of commit `24c63572` covers only a `Position`. Its key comes from the authority, so it is the same in every incarnation. A `LaneId` has a random nonce, so "all lanes that began before" can only mean those that the cluster has heard of.

1. A server restarts after the backup, and begins lane L. A till saves a bookmark of L.
2. The cluster is restored, and its recovery ends. L is not settled, since the backup never had it. After `--go-back`, no lane is settled at all.
3. The till greets with the new incarnation and that bookmark. `LostCuts::judge` finds the cut lost, and the code is true. The whole cluster stops.

The thief can repeat this for each lane that it saved. Revoking it does not help: `give_up_lost_cuts` judges waiting sessions before `answer_hello` looks at their bar.

Settling by lane also fails the other way. A lane that was running when a recovery ended is settled and goes on, so a later, real loss in it opens nothing.

**Amendment.** Drop `$settled/`. Have the bookmark carry the incarnation and the number of recoveries that its cut shows as ended, both under the code. A claim opens a recovery only if its incarnation is this one, its number is not below the cluster's, and its device is not barred.

### 3. After lost history, `Report::last` omits a sale that others saw

1. A till uploads a sale, and loses its link before any cut covers it. A desk sees the sale and refunds it.
2. Both servers lose that history. The desk calls, and a recovery opens.
3. The till's bookmark is from before the loss, so it does not start over. It reports its last *covered* group, which is merged. The host writes its answer at once.
4. The till's link drops again before it uploads. The recovery ends, and shows the refund without its sale.

A till that started over a year ago does worse: by the design's wording, it reports the last group of that day.

**Amendment.** `last` is the last group that the device had saved when it first heard of this recovery. Until it has heard, `last` is its last saved group.

### 4. A late group reaches a host that has not heard of the recovery

The design says that every cut with a late group has the `$recovery` row. That holds only at the host which told the device to start over.

1. History with the usual pair is lost. Host A has the new row, and the desk starts over there.
2. A split has kept the row from hosts B and C. The desk calls B.
3. `ViewState::start_over` has deleted the desk's resume token, so `try_to_open` has nothing to wait for. B and C merge the refund and send it to their open sessions. The desk then gets a cut without the sale.

**Amendment.** The decree that opens a recovery raises the topology's version. `StartOver` carries that topology, and `try_to_open` already holds a device that knows a later one. This works for old devices too.

### 5. Honest lost history often has no code that counts

In each of these cases the device starts over and no recovery opens:

- Any server has ever been shut out. That record survives restores, and a shut-out is likely after losing two servers.
- The lost cut is a `staged.latest`, or only the topology's version is lost. `judge` acts on both, and neither has a code.
- The cluster is still at format 33 or 34, so its bookmarks have no code.

Lose the usual pair, and let the desk call first. Its refund shows at once without its sale, and the lost grant's seat sells again. That is worse than today, since `rest_on` has been deleted. Between the design's steps 4 and 7, every lost cut goes this way.

**Amendment.** Give staged positions a code. With no code that counts, hold that device's unmerged late groups in quarantine until the operator opens a recovery or accepts them. An honest till is then delayed, and no more.
Change the code's key at a shut-out, or else freeze the stock when a true code raises the alarm. Land step 7 with step 4, and have the changelog say what is lost below format 35.

### 6. A revoked till ends the recovery without its sales

The usual pair is followed by the till's theft, its revocation, and a restore. Then either of these happens:

- The till delivers into quarantine, and the operator discards it, as before the restore. `Quarantined` clears. `discard` has a flag of its own, but that does not say that these groups were shown, and no `$accepted/` row names them.
- The thief reports `last: None`, with no runs. It has nothing in custody, so it is back. The design's "a thief can only stay away or say that it is short" is false.

The recovery ends by itself, and shows the refund without its sale.

**Amendment.** A discard turns `Quarantined` into a want that never clears. A device that was revoked after the backup is short until the operator has run `accept` for it.
A liar that is not yet revoked cannot be told from an honest till. State that limit, and have the operator's list show refunds that have no sale.

### 7. A device that escapes both the list and the numbers

The runbook says to keep a copy of the cluster's directory, so after a disaster `ids` may be as old as the backup.

1. A till and a desk enrol after the copy was made, and make the usual pair. Every older device is switched off meanwhile, or there is none.
2. After the restore the older devices answer, with no higher number in `seen`. The recovery ends. An empty roll ends at the first tick.
3. The desk calls. Outside a recovery its refund is merged and shown, without its sale and with no flag.

"Nothing shown rests on it" is true only of the first cut. `recovery --unused` on the last token leads to the same end, and leaves no record. Devices that enrolled under format 33 or 34 have no numbers, so rule 3 never refuses `--unused` for them.

**Amendment.** Apply rule 3 to latecomers too. If a latecomer was not on the roll, or has seen a number that is neither back nor accepted, quarantine its late groups and name the hole. Have `--unused` write an `$accepted/` row.

### 8. A desk's memory is in a function that no refund calls

`Till::standing` has two callers: a sale (`tickets/src/till.rs`) and the settling of a reservation (`tickets/src/reserve.rs`). It does not tell a refunded sale from another. Changes to an order go through `OpenOrder::read_to_change`, and voids through `is_known_changed`.

Desk A refunds a backed-up sale, desk B sees that, and A is destroyed. After the restore and the flag, B pays the refund again.

**Amendment.** Read the remembered endings and the memo in those two functions. Write the memo from `note_fetched` too.

### 9. A till that was put back counts as back

Each schedule begins with the usual pair, after which the till is put back to before its sale. Each ends with the refund shown, no sale, and no flag.

| then | cause | amendment |
| --- | --- | --- |
| The till moves, and the cluster is restored. | `TABLES` in `device/src/shell/former.rs` lacks `Table::Gap`, so the former self has no want. | Copy that table, and all that `Report` is made from. |
| The copy came from a till that had been salvaged once before. | The copy has an old `healed`, which the backup includes. The design never resets it. | Delete `healed` in every batch that writes `Table::Gap`. With no `healed`, the till is short. |
| The copy was a snapshot of the whole disk. | The witness went back too. | None on the device. State the limit beside that of two copies. |

### 10. A stand-in makes a gate forget a void

1. After the backup a desk voids a ticket, and a gate shows that. The desk's disk is damaged, and its salvage loses that group but keeps later ones.
2. After the restore the desk uploads an empty stand-in under the void's dot. The operator gives the flag.
3. The gate asks `WhichMerged`. `State::is_merged` is true of that dot in the desk's home, so the gate takes the void for removed on purpose. It admits the ticket.

**Amendment.** `WhichMerged` says no for a stand-in. `has_namesake` already knows one by its fingerprint.

### 11. "Revoked in the backup" does not mean that nothing later was shown

A till is revoked, and the backup is taken. The till is found, reinstated, makes the usual pair, and is revoked again. `cluster.toml` has only the last ruling, and `reinstate` is not among the commands that write to `DIR/changes`. So the till is not due.

A host that has not heard of a revocation also merges the device's groups, as the header of `sync/src/access/quarantine.rs` says. A backup from the other side of that split has the revocation and lacks the groups.

**Amendment.** Note reinstatements in `DIR/changes`. Excuse a revoked device only if the backup shows that every host of its home had the ruling.

### 12. The flag can be refused for ever

The leader refuses the flag if the list has grown. A thief raises a number in `seen` at each call, and its new answer replaces the old one. So the list grows between every printing and its order. A revoked device may still answer. A `seen` of 2^64 − 1 also makes a list, and a set of `$accepted/` rows, with no bound.

An honest fleet can do the same for a while, if a device that turns from absent to short counts as growth.

**Amendment.** List a hole as a range, under the device that reported it. Accept by device, so that a change to a listed device is not growth.

### 13. Devices ignore the receipt that follows `Marks`

`Session::note_receipt` (`device/src/uplink/session.rs`) takes a receipt only for a dot in this connection's upload window. `Marks` only skips groups, so they never enter that window.

A till delivers everything, restarts, and calls again. It skips all its groups, and they count as unreceived until it commits another or the recovery ends.
A device with more than `RUNS_MAX` runs greets again only on a receipt for `last_named`. If `Marks` skips that group, the device never names its other runs, so the recovery never ends by itself.

**Amendment.** Have the marks stop one group short of the last that the greeting names. The device uploads that group, and gets a real receipt. This needs no new library.

### 14. A torn backup is not always mended

- A till sells across two scopes after one scope's rows were set aside, and is retired or revoked before the backup. It is not due, so half of its sale is shown. A revoked device that does call is no help, since `Custody::wrap` drops what its home has merged. Nobody offers a seam's or a temporary device's groups again either.
- A thief offers a different group under a dot that its home has merged. `Uploads::admit` skips the checks of rights and creations for such a dot, and `has_namesake` misses it once the fingerprint has aged out. With `is_torn` the group enters the lane, and is merged unchecked in the other scopes.

**Amendment.** A torn backup always makes a `lost` row. Relay a merged dot only if `has_merged_same` holds, and otherwise make the device short.

### 15. After lost history, the roll is made from the state that lost it

1. Till 7 enrols, and makes the usual pair. All of that is lost, with the home's counter.
2. Before any witness calls, a new gate enrols and also gets number 7.
3. The desk opens a recovery, and has `seen` 7. The gate's answer accounts for 7, so the recovery ends without the till.

`PutBack`, `LostStock` and the `lost` rows are all defined by "the backup", which this cause does not have. So an operator's lost change is not named here.

**Amendment.** Count enrolments by lane, since an old disk never reuses one. Judge those wants by the cut that opened the recovery. Have `cluster recovery` check `ids` and `changes`.

## Honest devices, unnamed losses and needless steps

### 16. A move that fails leaves a retired till

`move_to` empties the outbox before it enrols. It sends `Retire`, and the new token then turns out to have expired. The till stays where it was, as promise 45 says, and is opened again. That begins a new run, which hosts refuse for ever. So offline edits are refused.

**Amendment.** The former self sends `Retire`, after `disk.replace`. Later groups of a retired device go into quarantine.

### 17. A device's record of its stock requests has gaps

- `drop_old_groups` asks about backups only while more than 4 MiB is kept. An office that only changes stock never hears `BackedUp`. Its list passes 256 and becomes a count, which cannot say what came after the backup.
- A device drops a request once backup B2 has it. B2 is unreadable, and B1 is restored. The change is lost, and nothing names it.
- An office of format 34 creates an item after the backup, and its app is updated during the recovery. `OldLibrary` clears, and its list is empty. Sales of the lost item show with no flag.

**Amendment.** Ask about backups whenever the list is not empty. Report the cut from which the list is complete, and make the device short if the backup lacks that cut.

### 18. Some short devices never get to answer

The host writes an answer once every group up to `last` is merged. The groups of a `Quarantined` or `LostScope` device are not merged, and a revoked device gets `Phase::Barred`. Such devices are listed as absent, with no remedy. After the flag, one that is not revoked gets no cut while those groups wait, so it hears of no void.

`try_to_open` also clears `session.past` after the first greeting. A device that greets twice has lost its `Gap` by the time of its answer.

**Amendment.** Write wants as soon as they are known, in any phase, and keep them across greetings. Only "back" waits for the merge. After the end, keep an alarm for each device that still gets no cut.

### 19. A small cluster needs a new step although every device returns

| what happened | why it blocks | amendment |
| --- | --- | --- |
| Any app has format 33 or 34, as every released one does. | It is `OldLibrary`. | Record each device's life. Its first greeting after a restore still has its old life. If the backup has that life, the device was not put back since. Format 33 still cannot rule out a gap. |
| A gate that never wrote was moved after the backup. | `leave_behind` makes no folder if no group is kept, so nobody answers. | Always leave the folder. Delete it only once a backup has `$retired/`. |
| A command failed, at any time in the past. | Its line was appended before it acted, so no backup has the change. | Append the outcome too. Strike out lines that were refused, or accepted as lost. |
| `accept` ran after the backup, and again in the recovery. | A `lost` row never clears. | Test its dot at each tick. |
| `release-frozen` ran after the backup. | It makes a `lost` row, although the restore freezes those units again. | Name it, and do not block. |
| A till was salvaged before an earlier restore. | Its `healed` is in a lane of an older incarnation, which later backups lack. | Renew `healed` at the first cut after starting over. |
| A command was killed between enrolling and noting its number. | Rule 3 finds a hole. So it does for a read-only device that is away. | Number only the devices that can be due. |
| A spare token was made. | It is due. Old lines of `ids` have no expiry, so every unused token ever made is due. | None that is safe. Have `restore` print the `--unused` command, and list this as a cost. |

## Left open

- Seams book late sales in the order of arrival, so a resale still comes before its refund. The design silences the console, but says nothing of the servers' counters of double spends, which rose by 315 in [an honest run](../decisions/one-way-to-start-over.md#measured).
- Devices start over after `--go-back` too. The design should say whether gates then remember the voids that the operator meant to undo.
- Old devices were judged by the present code and its comments, and not by the sources of their own libraries. The booking of debts, forced seams, erasures and the gateway were not checked.
