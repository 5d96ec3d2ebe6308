# Every force and order needs a majority, and every vouch its flag

**The problem.** Five known bugs came from two guesses. A seam other than the root's could be forced by any two servers, so no leader could rule a rival out, and each guessed from how many members it heard.
A side that heard half of them said `sold_out` of what the other restocked, declined pending sales, and called the other's seats unknown. Two root voters could agree orders that a force then lost.
And `vouch` needed no flag if boots, inodes and a note in memory looked untouched, which they also do after a snapshot with memory.

## Forces and orders

| option | why not, or why |
| --- | --- |
| Call nothing sold while any two members are silent | Tried earlier. Two dead servers of thirty then end every `sold_out`. |
| A majority for every force | **Chosen.** Old voters then miss a majority, so they know. Only a seam that was forced need mind two silent members. |
| Forget that once all members have been heard since the force | Reasoned about. One gossip over a flapping link does not show that the charter has reached the old voters. |
| A majority *present* for every order | Not enough: the two voters can commit it and die before a third hears. |
| A majority that *has* the order before it is called agreed | **Chosen.** A force goes on from the cluster maps of a majority, and the two overlap. |

A forced epoch can have a single voter, so after a second force one silent member is enough for a rival.

**A wrong guess.** We first counted a new server among the members that must have the order which adds it. With one of three servers dead, `add-server` was then never agreed, since the newcomer starts afterwards. Two system tests showed that.

We also let a leader say `sold_out` again as soon as it heard the old voters. Their decisions come later than their gossip, and a case lost its pending sale in that gap. The leader now [waits for its cut](../../crates/seam/src/unheard.rs), as a router does for a site that was silent.

**Cost.** A site with no uplink cannot force its seam, and neither half of an even split takes orders. After a force, `sold_out` returns only once a dead voter is back or replaced.

**What is left.** Both need a force against voters that still run, which its flag rules out.

- Reports count for 1.6 s. If most members cross to the old voters' side in that time, just as the force is made, those voters hear a majority and have a rival. The simulator's Ousting theme stages that, and `old_voters_do_not_say_sold_out_if_a_force_loses_its_majority_at_once` is expected to fail.
  A cure is that a forced epoch decides nothing until a majority has its charter, and then for as long as a report counts. Without that wait, the old voters still count a member that has just left them. It is not built.
- A till that may not read stock asks for one seat with a random label of twelve letters and digits, and must hear `unknown_seat`, or it sells the item as unlimited. So a real seat with such a label did too, until [the till asked again](../bugs/K29-probe-a-seat-like-a-probe.md).

## A force that counts an old disk

Three of five members agree a new site, and stop. One starts on an old copy of its disk, and makes a majority with the two that never heard of the site. The force then lost the site, with its sales.
An emptied disk was already refused, since others have heard a start that it lacks. An old copy looks like any restart.

| option | why not, or why |
| --- | --- |
| Refuse if the operator's directory knows a later placement | The order may have come from another copy of the directory. |
| Take the site back in when the old voters return | Its hosts may be no members by then, and its name may have been given again, with the same writer. |
| Have one more member take each order | A cluster of three could then change nothing with one server dead. |
| Count a restarted member only once it has heard enough others, or is vouched for | **Chosen.** That is the rule for every other majority. The force had been its one exception. |

A first start on a directory is no old copy, so a restore with one server missing can still be forced.

**Cost.** In a cluster of three with one server dead and another restarted, the root can no longer be forced. A vouch, or an empty disk at the dead one's address, ends that standstill without a force. The audit's `force` fault now vouches there.

**What is left.** A machine that is rolled back with its memory has not restarted, and no server can tell.

## Vouches

Nothing in reach tells a true disk from a snapshot with memory, so every vouch needs its flag. The notes on boots, inodes and `/dev/shm` only spared it, and are gone.

Scripts will always pass a flag. So what proves a rollback now refuses a vouch outright: a seam log that is shorter than it was synced, a witness of another directory or of longer lanes, and a device that was shown more.
The way out is a force, which raises an alarm if the lost decisions turn up. A server now syncs the list of its own starts, since a power cut that lost its last line would look like another directory.

The same notes had let `replace` shut a dead server out although a member had restarted since it last heard from it. That now takes `shut-out`.

**Tests.** `testing/cases/test_forces.py` and `testing/system/unsafe_commands.rs`.

## What a forced seam answers

A leader cannot tell the other side of a force from dead servers. So in two cases it says `none_now` in place of `sold_out` or `seat_taken`, and `unavailable` of an item or a seat that it lacks. Pending sales that it cannot meet stay pending.

- More than half of the members are silent, and one of those has the scope.
- Its seam has ever been forced, and two members are silent. After a second force, one is enough. Replacing the dead servers ends that.

A forced seam sells at once. It changes no stock, and books no refund, until 2.5 s after more than half of the members have heard of the force. If the command is interrupted, the voters finish the force once all are up. The command repeats, from the operator's directory, any orders about devices that the force would lose.

An agreed order survives a force, unless two members that had it have lost their disks, or a server was falsely vouched for, or was rolled back with its memory. A site that such an order had added is then lost with its rows.

If the old voters' decisions turn up, the seam stops granting what they lent. Refunds, hand-backs, additions and withdrawals of both sides stand, and so do seats that were put back. An addition that reached both sides with one key counts once. A unit that one side withdrew stays if the other lent it.
