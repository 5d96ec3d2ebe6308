# Changing the cluster while it sells

**The problem.** Servers die for good and sites open mid-season. Each change touches three things that must agree: who has a scope's rows, who votes in its seam,
and where the floor may rise. And the host that is leaving is often dead.

## Who votes

Only the option that was chosen was built. The other two were reasoned about.

- *Raft's own membership changes.* The restart rule asks "both other voters", and is model-checked for a fixed three. Under joint consensus a voter with an old disk
  would not know who the others are.
- *The root's seam names every seam's voters directly.* The old group could go on deciding until it heard, so it would need a fence anyway.
- *A final decision, then a new group.* Chosen. A seam's books are rows, so there is no state to transfer, and each group keeps the fixed three that the rule was checked for.

Its price is an election at each handover. In the simulator, with faults under way, the time from a new charter to its first leader had a median of 679 ms
(206 handovers, seeds 0 to 299). Most of that was waiting out the lease of a leader that a new group has never had. Without that wait it was 155 ms (273 handovers), and the
90th percentile went from 1,436 ms to 407. That was before founding took a sync of its own (seed 10, below).

It also has a window: a new group needs all three of its voters to begin. So a seam is handed over only when all three are there, and if one dies in just that moment,
the seam pauses as it would after one death and one restart.

## What the placement holds

The first sketch listed each move under way, as a host that leaves and one that comes. Storing only each scope's *destination* turned out simpler: draining, replacing,
moving three hosts at once and calling a move off all just set it, and the steward needs no memory.

A decree first had one guard. That leaves a race, found by reading: a rise of the floor that counted on the old hosts can be agreed after the switch to new ones. Decrees now
take several guards, and each of the two guards the other's row.

A removed server was going to be ignored. But two that were removed while cut off can go on giving receipts to each other. So the placement keeps their addresses: one that
calls is told that it was removed, and its lane is pulled like any other.

## Forcing

The forced epoch needs its own writer, or two different groups would share a dot and replicas would differ for good. That was not enough. A row's value is its greatest
version *as bytes*, so a late decision could have won over the forced epoch's. Epochs are therefore sequence numbers, a forced one leaps ahead, and the seam reads the version
with the highest.

Skipping the old voters' late decisions would be simpler, but a host that got them before the charter could not undo them. So they are merged, and the item is audited
against its loans. That also stops the units that they lent from being granted again from then on.

## What the tests found

- On a machine with a load average over 1,000, a new cluster's seams reached term 31 and had no leader for 30 s. An election takes two syncs, which outlasted its timeout, so
  each was cut short by the next. Timeouts now stretch with every term that ends without a leader.
- `force-seam` picked its host from a view in which a server that had just been killed was still present, and waited for that one. It now takes whichever host answers.
- Seed 10: two voters began a new epoch without the third, and then one of them lost its disk. The third, with nothing on disk yet, looked like a second loss, and the
  seam stayed paused. I had taken the charter as reason enough to found. Now a voter syncs a blank memory before it helps to.
- Seed 4601: a far server below the floor was told where its peer's log began, but that moved by a file at every tick, so it dropped and copied the root for ever. It is now
  sent to the floor.
- Seeds 12593 and 14345: two servers forced the root at once. Each raised the placement's version by a fixed million, so the loser could get ahead of the winner, and no
  guard held again. The version now leaps to the forced epoch's own number.

Two seeds in 20,000 had a far server with pages of a few hundred bytes that pulled too slowly. In one it was left below the floor again and again (9203), and in the other
it was still pulling when the run compared the replicas (5791). Nothing here addresses the first.
