# No going back

**The problem.** `restore --go-back` had devices give up what they had delivered after a backup. It revoked confirmed sales on purpose, and every other mechanism had to allow for that: the roll, erasures, pending sales, gates' memory and neighbours' hints. Each allowance had a rest. A hint still voided a valid ticket while its desk was away ([doors-16](../bugs/doors-16-hints-of-undone-edits.md)), and an app of format 34 gave up sales from before the backup ([go-back-34](../bugs/go-back-34-old-app-gives-up-all.md)).

| option | why not |
| --- | --- |
| Hints that name their incarnation | A new format for neighbours, and it mends one rest of several. |
| Drop every hint from before the restore | That takes dark gates' entries too, so their tickets admit again. |
| Remove the reader too | A till that slept through a go-back would bring back sales that everybody else has given up, perhaps beside their resales. |

**The choice.** The flag is refused, with what to do instead. Nothing writes `$went-back`, `$given-up` or a retraction, and every restore opens a recovery. Servers and devices still read all three. A device that hears of an old go-back gives up its groups as it did, but retracts no hint: those end by themselves after a day.

**What users lose.** The reset after a rehearsal, and any way to undo what a bad app wrote on a whole fleet. [The manual](../../docs/incidents.md#undoing-edits) has what is left.

**A wrong guess.** It looked like a rarely used flag. But some 70 system tests, 40% of the simulator's disasters and the audit of tickets used it as the handy way to lose edits, so the restore that operators are told to run had the fewer tests. They now restore plainly. Where a sale must be lost, its till never returns. The simulator's twins drop their covered groups for lack of room, which is the one way left for a writer's late groups to arrive out of order.
