# A tampered till, and the rights that it can lie about

A hostile review spoke the device protocol by hand to real servers. It found three ways to abuse rights. The options below were only reasoned about, except those chosen.

## Half a hand-back

**The problem.** A till sold a seat of the root as its group 1, and then sent a hand-back as group 1 again. Its home skipped that, by its mark. The root had no mark, and merged its half: the
return, without the use that makes it the holder's word. The seat was sold again with no alarm. Our table of recent groups should have noticed, but its hash had no key and 18 bits, so some 700
tries found a dot that pushed the first group out.

We had assumed that a group is merged whole or not at all. That holds only while a dot has one meaning.

- **Do not seal a group that the home has merged.** Done. It also spares the lanes what a failover uploads again. But it cannot stop two servers at once.
- **Forget oldest first, under a secret key.** Done. The table is now two hash maps, and 9 MiB in place of 4.
- *Have the home's seam vouch for each hand-back, as it does for a refund.* It is sound. But it adds a decision to every recall of the root's rights, while a customer waits, and stops them when
  the home's seam is down. Closings would have to go the same way, or they would overtake hand-backs. And it prevents nothing: the till can hand back first and sell afterwards.
- *Advance the lender's mark with every sale.* The forger makes its first version an empty group.
- **The lender confirms what it freed to the right.** Chosen. An honest hand-back is a cause of that decision, so the right always shows it. If it does not, that is the same alarm as for a second
  use. Nobody waits, and it costs one more edit for each hand-back. A refund that the home has checked now has a key of its own, so that the lender can tell the two apart.

The simulator's forger now does this at two servers at once (`swindle.rs`).

A dot is a hash, so the alarm could not name the device. We thought of beginning a writer's id with its device's, which leaves 40 bits to tell a device's runs apart, and of a row for each run. Instead
the server that took an upload remembers whose run it was. It is a host of the home, so it meets both groups.

## A made-up right

**The problem.** A till that has had a right retired may use one that does not exist, since [nothing is kept of retired rights](retiring-rights.md). It put a million scattered units into one
alarm's row, and then named that row 17,000 times in a group. The hosts decoded it each time, and were frozen for over 185 s.

- *Keep a tombstone for each right.* That is the growth which retiring removed, and the till could do the same to a real right with many units.
- *Quarantine the use.* An honest till that was rolled back with its witness makes just such a use, and its sale must be kept.
- **Bound the row.** Chosen. A group uses a right once, and a right's uses may be split into at most 16,384 more runs than were granted. An honest device leaves a gap only for an open basket,
  of which it has at most that many, or between seats.

## Selling out after a restore

**The problem.** A restore loses rights, so a device tells the seam what its outbox sold. Nothing checked who said so: a device whose role allowed nothing sold out an item of 50,000 that was created after the restore.

It must now speak under its own name, of an item that its role may sell, and counted units that were added since are ignored. That leaves it nothing that claiming and selling would not give it.

- *Require a matching spend.* The device can make that up too, as the right is lost.
- *Take only frozen units, or stop at the end of the stocktake.* An honest till may turn up late with a unit that was released, or a seat that was added again. Ignoring it would sell that unit twice in silence.
