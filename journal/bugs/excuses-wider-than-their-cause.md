# Excuses that were wider than their cause

[A second reading](../runs/a-second-reading-of-format-36.md) found three checks that had become looser with format 36.

| check | it excused | it now excuses |
| --- | --- | --- |
| `require_whole` | any unit that the books called a debt, in every theme | a debt on a grant of a lost seam's lost decisions, for added stock that the item no longer has, while none of the item is free |
| `require_no_false_alarm` | every forgery and lost cut, once a region was lost | no forgery. A device may be named, or told to start over, only if a lost server sent it a cut that the accuser lacks. Only such a device's sales may be taken on trust, and only on rights that a lost server brought it. |
| the festival's used ticket | "cannot find out" | nothing |

The fail points `debt-is-never-paid` and `roll-call-names-every-till` hold the first two in place.

**Wrong guesses.** A debt also lists sales that were refunded, so only those that stand are held to the lost stock: seed 23000001341 owes 11 units of an addition of three. The rule for sales on trust first went by the forced seam's charter. Seed 23731000382 takes such a sale 13 s before the force, so it went by the lender instead. It then allowed one count for each sale. But in seed 23732000327 one server takes a sale twice, from its courier and from its till, and counts both. So the oracle judges the rows of those sales, and not their count. Last, the lender need not be lost: in seed 23000001271 only its leader was, with the batch that had the grant. So the rule goes by the server that brought the right.

**The class.** An excuse that is read from the books under test, or from one flag for the whole run, cannot fail. Take it from what the simulator itself has seen.

## 5,000 new seeds

These were 200 of each theme from its 731,000,000th, and 200 more of `Abandonment`. They took 10,040 s of CPU on a busy machine, without LTO: from 0.6 s a seed in `Revival` to 4.4 s in `Crowd`. Four failed. Of 600 further seeds of `Abandonment`, 14 had a debt, and only 23732000327 failed.

| seed | cause |
| --- | --- |
| 23731000393 | A bug: [two forces in turn gave new units the same numbers](K12-additions-on-both-sides.md). |
| 23731000382 | The first wrong guess above. |
| 16731000122, 16731000158 | The simulator's operator. It shut out only the removed servers that were dead during its chores, and then switched off the rest. With two of those, a release is rightly refused. It now shuts them out before it releases, and that refusal still fails a run. |
