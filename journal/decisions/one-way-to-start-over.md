# One way to start over

**The problem.** A till sold ten seats after a backup, and had receipts for all. Putting back plain copies of the servers' directories recovered ten. `seamline restore` recovered none, with no alarm:
the device took a lost cut for an accident and a restore for a choice, and threw away on purpose groups that it still had. But a restore is what the runbook gives for lost data.
A removed server's key lost a sale in a third way, by a cut that only claimed to have it ([keys-3](../bugs/keys-3-one-stolen-key-poses-as-a-server.md)).

**The choice.** Whatever the cause, a device puts all that it keeps back into its outbox, and servers skip what they have. It keeps a group until a backup has it. Before each greeting it names the last group before its outbox,
and a server that lacks that group either has it start over or, if the device has dropped it, raises `LostHistory`. Going back in time took `restore --go-back`, [since removed](no-going-back.md).

That deleted the branch between a restore and a lost cut, and the rounds in which a device consulted three hosts before it dropped anything. Ten of ten now come back.

## What attacking it on paper changed

| the attack | what it changed |
| --- | --- |
| The flag must reach devices, and a topology can take no new field. Any server sends a topology, also one that has yet to copy the root and cannot know of the flag. | A device always starts over in the same way. It hears of going back only in place of its next welcome, from a server that has the root, and takes the groups out again before it uploads any. |
| A device sleeps through a restore that went back, and through an ordinary one after it. | The flag is a row of the root, so backups carry it on. The device says which incarnation had covered its groups. To restore a backup from before the flag undoes it, for devices that have not heard. |
| Comparing marks in the first cut, which needs no new message, comes too late. The device has uploaded by then, and the server rejects a group that skips others. Nor does a greeting name a run that has left the outbox. | A message before the greeting. One group is enough, since every honest server has checked the one before. |
| A false server says "go back", to make a device drop its groups. | A device does so only between a change of incarnation and its next welcome, and believes that change only if the server's certificate shows it. |
| A gap that ends just where a run does leaves no trace in a greeting. | The device stores the name of the last group that it dropped. The greeting's own evidence still serves for devices of format 33. |
| A till that is restarted daily never sees a nightly backup pass a checkpoint that it holds in memory. | The checkpoint is on the disk. |
| A backup is taken while the third host is away, devices drop what it has, and both other disks are lost. That is [lostcut-4](../bugs/lostcut-4-sold-in-a-lost-cut.md) again. | A backup is recorded only if three members' logs have its cut. |
| With no backups, the 128 MiB that might wait for a third host "however little room there is" become every device's normal state, and fill a small disk. | A nearly full disk keeps at most four bytes for each that is left, and never less than 4 MiB. |
| Marks for late groups rose by 1,024 groups every half second. Days of kept groups would hold the first cut back for minutes. | A run's mark passes all that came on time in one step. |

## A refund before its sale

A device's last cut stands for all the causes of its groups, and starting over gives that cut up. A sale and its refund may come back from two devices, in either order. The last of these was built, and [a recovery](recovering-from-a-restore.md) has since replaced it for restores.

- *Order groups by the cuts that they followed.* Cuts of different lanes cannot be compared without the lost logs.
- *Hold every late group until all devices are back.* One dead till stops the cluster.
- *Hold the refund until its sale comes, however long.* Gates admit a signed code on trust, so a refunded ticket would get in. All the desk's later sales would wait too, for a till that may be gone.
- *Have servers hold it.* They do not know which row is a refund's sale, and a held upload would need a place in the credit's queue.
- **The device waits, for a while.** A transaction names the rows that it rests on. The device reads them before it uploads that group again, and gives up after 20 seconds without progress.
  That needs no new message, works with servers of format 33, and costs a refund one small local record.

So among devices that are in touch, no refund or upgrade shows before its sale. If the sale's till stays away, the refund shows marked as a lost sale, with an alarm, and both clear when the sale comes.
A resale does not wait for the refund that freed its seat, since its till never read that. Its seat is out twice, with the alarm, until the refund is back.

## Measured

Five tills made 40,976 sales and two desks 4,094 refunds, nearly all after a backup. Three servers were restored, and one of them was killed and restarted while the devices came back. All shared one busy machine, with their disks in memory.
Every order was back 9 s after the servers were, and takings and stock were exact. None of 26 reads of all orders showed a refund without its sale. The three servers' counters of double spends rose by 315 in all, which we put down to resales that came before their refunds. No alarm stood at the end.

## Costs

One message of about 15 bytes and one lookup for each connection. A device's files grow by its own groups between backups, and it keeps one or two intervals' worth, since a checkpoint is set only when the last has passed.
With no backup they grow to a third of the free room. The time to offer gigabytes again was not measured.
A device that was moved to another site, wiped or never heard from again takes its kept groups with it, and no alarm can tell.

Measured later, on a busy machine with the disk in memory, in a cluster with no backup. The groups were of 600 like bytes each, which the database compresses, so take real files to be up to the groups' own size.

| groups kept | their size | the open | the process's heap | a saved edit, median |
| --- | --- | --- | --- | --- |
| 1,000 | 0.6 MB | 34 ms | 7 MB | 2.0 ms |
| 30,000 | 18 MB | 39 ms | 25 MB | 0.5 ms |
| 300,000 | 180 MB | 194 ms | 29 MB | 2.0 ms |

Starting over reads all that is kept while the device is locked. With 300,000 groups, the slowest edit during a restore took 0.66 s, and the device was in sync 14 s after the servers began to start. The backup had all of them.
