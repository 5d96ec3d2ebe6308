# Backup at one cut, and a restore that sells nothing twice

The alternatives here were reasoned about and not built. Nothing has been measured at scale.

## One cut

No server has every scope, and hosts' cuts are never the same. Pausing the cluster would do, but it must go on selling. Every server does have the whole
log, so the root's snapshot is taken last, on a server whose cut includes all the other snapshots. Its log then brings each of those up to that cut, by the
code that finishes a copy. The groups are fetched before any rows, so no log needs to be pinned.
With those groups left out, the test under load fails: the root restored 532 sales and the sites 526.

## What may be sold afterwards

The first thought is to freeze what was free. That misses two cases. A right that is unspent in the backup may have been spent, by a device that has since
dropped the group. And a sale in the backup may have been refunded and its seat sold again, so refunding it after the restore must not free the seat. Hence
everything is frozen, and so is whatever comes back on an old grant. Asking devices what they saw cannot replace the stocktake: one silent device is enough.

A late sale from an outbox spends a right in the seller's home, which the item's seam never sees. Its units would stay frozen, and could be released. So a
device that hears of a restore tells each seam what its outbox sold. It does not report sales that it has dropped: it cannot tell which of those were refunded.

## Two tickets for one seat

A restored cluster shows the backup's sales and the outboxes'. Freezing keeps *new* sales off their units, but two of those can meet. One is always from an outbox, and its rival is:

- an earlier sale of that unit, in the backup or in another outbox, whose refund is lost;
- the same, while its refund is in an outbox that has yet to arrive;
- or a new sale, after the operator released the unit too soon.

Both were confirmed, so neither may be revoked. The resale does prove that there was a refund, but the store cannot make that again: its rows are the app's. So this cannot be prevented.
We had left it at a line in one server's log, and the late sale unbooked. That was worse than it looked: refunding the first sale, which is the obvious cure, froze the seat, and it could then be released and sold
beside the second with no word at all.

Now the late sale is booked too, and the unit is listed as out twice, in the row that a forced seam already used for that. The list is counted as a double spend, shows in the console and in the stock report, and keeps
the unit from being freed until both have given it back. Its test also found that refunding a late sale whose right was lost had never freed anything.

What is left. A till that was itself restored no longer has the rights that its outbox spent, so it cannot name their items, and the seam hears nothing of those sales. (Since [fixed](../bugs/recovery-6-late-sale-not-counted.md).) A unit that was released and dealt to a site stays on sale
there, under the alarm. And the alarm is false for a sale that was in an outbox although the backup already has it, its refund and a resale; that seat is then never freed.
(Such a slice is [now gathered](../bugs/recovery-3-forced-keeper-sells-twice.md), and word of a sale is [skipped with the sale](../bugs/recovery-6-late-sale-not-counted.md).)

## Incarnations

A counter in the operator's directory would repeat if that directory came from a backup too. So an incarnation is the second of the restore. It is in
servers' certificates, which keeps old servers and old data directories out, and in `Hello`. It also gives seams' sequence numbers, and with them grant
numbers, and the numbers of counted units a fresh range. Seats keep their places in the map; a late sale of a seat that was added after the backup, where
other seats have been added since, can mark the wrong one as sold. That has since been fixed: a sale [names its seats](../bugs/twice-1-seat-added-again.md).

The restored data is in no log. A position that stands for it lies below the floor from the start, so a server without the data copies it.

## Outboxes whose causes are lost

We expected these to be merely odd to look at. They can make hosts diverge: a write and its replacement may be in two outboxes, and without the lost lanes
nothing orders them. We considered renaming the backup's versions so that late groups could replace only those, which breaks a device's own overwrites
across restarts; and a set of barred dots in every row, which all clusters would pay for. Instead a restored cluster keeps
[notes](../../crates/store/src/state/orphans.rs) of versions that were replaced before they came. That costs it one more read for each group and scope, for good.

A restored cluster also trusts devices a little more, for good: a spend may name a right that is unknown. That lets nobody be granted a unit twice.

## One writer's groups, out of order

At first a run's first upload after a restore could simply skip numbers, and we thought that only a dishonest device could make hosts differ that way. Seed 52235, one in 100,000, needed no dishonesty. A device uploaded
group 43 of a run whose groups 5 to 42 were lost. It was then itself rolled back, to a copy that still had those, and uploaded them to a host that had been cut off and knew nothing of 43. That host merged them and then 43.
The first had its mark at 43, and skipped them. Equal marks, different rows: promise 3 was broken.

Either the two uploads are put in order, or they commute. Only the last of these was built.

- *The witness remembers the skip,* so that an old copy drops those groups. It cannot tell which of them the later copy had yet to upload, and a witness can be lost.
- *A fence.* Before taking a skip, a host writes that the gap is closed, and waits for every host of that home. We wrote here that this looked right. It is not: the gap's groups may be in a dead lane
  that only some other server holds, or on a host that was since removed. So it must wait for every server, and one dead server would hold up every outbox.
- *The seam allots each copy its numbers.* Then edits with no stock limit wait for consensus.
- **[Late groups](../../crates/store/src/state/late.rs) commute.** We had dismissed this, because group 5 would replace what 43 wrote. That takes only one more number for each key that a late group writes, and one for each group in place
  of the writer's mark. Both fit in the table of marks, so copying, backups and digests needed no change.

The cost is a mark for each late group and key, for good: some 2 million for a site that was four hours offline at the restore. It would grow without end for a gateway that ran on through the restore, so a device that hears of one
begins a new run. As after a restart, it then no longer replaces its own earlier writes to keys that it does not watch.

One loss stays, as a review pointed out. Once the old copy is shown a cut that has 43, it drops 5 to 42 and calls them received, whether or not it has uploaded them all. They are groups that the restore had
already lost. To keep them, it would have to go on laying its later groups over a cut that has those too, and would show their additions twice.

Any change moves a seed's timing, so seed 52235 passing proves nothing. The simulator has a theme for this (from 5000000000), whose first seed fails if either number is left out.

## A wrong guess

The test on real processes found that `Device::holder` was read once, at opening, so it went on naming the old holder after a restore.

## A receipt for groups that no server had

**Problem.** A late run's mark was its last merged group, and a device takes a mark to cover everything before it. So when a later copy of a device had uploaded group 1,001,
an earlier copy reported 1 to 1,000 as received and deleted them. The servers had 256.

**Options.** Letting a late group leave the outbox only after its own receipt needs no new message, but a cut that already has the group would count its additions twice until then.
So the greeting now says which late groups the outbox holds, and the server gives a mark only as far as it has merged every one of them. It costs a lookup for each late group.
