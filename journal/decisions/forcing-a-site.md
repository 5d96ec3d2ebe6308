# Forcing a site whose old voters are still at work

**The problem.** Two seeds had been [excused, not understood](changes-taken-back.md). In 59046 a seam was forced on one side of a partition while the other side removed its new voter, and it never had a
leader again. In 21478 a forced site sold units of its slice twice, and we stopped forcing such sites.

Both need a force amid a partition, which few general seeds reach. So there is now a script for it (`ousting.rs`), under every seed of a theme. It fails if it cannot play its part, so unlike a kept
seed it cannot drift into testing nothing.

## The removed voter

Nobody gossiped with a removed server, so it took itself for isolated and would not lead. The other options were only reasoned about.

- *Refuse the removal.* The side that removes cannot know of the force.
- *Let the steward force the seam again.* That would overrule a live voter, with no operator to accept the risk.
- *Take it back as a member.* Its region is forgotten, and the operator's order would be undone.
- **It takes part for as long as it votes.** Chosen. It leads, hands over as any leader does, and is then a visitor again. If it is dead, the runbook's force applies as to any dead voter.

## What a forced site may do

The oracle (`oracle/forcing.rs`) allows a double sale only if every host of the site shows the alarm, and either the grants are of two epochs of the site and one is overruled, or one is the forced site's and the site has given that unit back.
The second is needed because the old voters may give a unit to the root while the forced seam lends it.

Under that oracle, 67 of the theme's first 500 seeds failed. We had believed that the audit after a force was right, on the strength of two unit tests. These were found by reading the audit with those failures in hand, and
fixed together, so we cannot say which seed met which.

| what was wrong | the fix |
| --- | --- |
| A unit that was out on two loans was freed by its return from one, and sold a third time. | The audit notes such units, and runs again when one comes back. |
| If that unit had been given back, the slice's stock went below zero and the leader panicked. 14 of the 67. | The same, and the stock is worked out and not counted down. |
| The audit waited for the item's next use, so units that the old voters had lent stayed free in its row. | A leader audits an item as soon as its row has two versions. |
| When both epochs answered one claim, one loan hid the other, whose units stayed free. | Every version of a loan is read, and each grant is left with one. |
| A return that the old voters had acted on was lost if the forced seam had rewritten the loan. | A slice's loans are checked against their rights. |
| If two servers forced at once, the loser's decisions raised no alarm. | A charter no longer replaces its rival's, and rivals are counted. |

The oracle was wrong three times too. A unit that is in two places may be withdrawn at the root, one basket may hold the same unit from both epochs, and when both lenders were forced either may be the excuse.

## The root went on selling

A review found that the oracle excused too much, and that this hid a real fault in 25 of 2,500 seeds. Long after the alarm, the root sold a unit that the old voters had given back and the forced seam had sold.
Now the site's audit tells the root which units it has both lent and given back. The root withholds those for as long as they are lent, and gathers any slice to which it has dealt them on. Freezing them
instead was only reasoned about: a unit that came back unsold would have needed an operator. The simulator allows no double sale once the cluster is at rest.

## Nobody had the site

An unrelated change of timing made a kept seed, 6000003721, end with two sites hosted nowhere. The root had been forced in a partition, and had moved them to its own side. Meanwhile the old voters' logs grew
long, and they raised the floor and pruned. When the sides met, the old hosts dropped the sites because the placement said so, and the new hosts dropped them for being below the floor. Every copy went, receipts and all.
We had assumed one floor, since one seam agrees it. A forced root is two seams.

A server now keeps a scope that it has lost until two of its hosts have it above *this server's* floor, so the new hosts copy it back. If both sides have pruned, neither can replay the other, and each would have
given up everything. Now neither does, and an operator must choose. Letting the forced side win by itself was only reasoned about: it would destroy receipts with nobody asked. Both cases are scripted in `scenes.rs`, and end with no copy if the fix is taken out.

A review then broke that fix three ways. Reports named a floor by its number, which both sides use, so our test had passed by the luck of its seed. They now name it by a hash. A wiped server accepted both sides' floors,
and offered everyone their sum. And a scope that only the old side knew of was still dropped.

## What is left

- Two sides that have both pruned stay apart, with a line in the log and no alarm. A server that has both sides' logs, and then prunes them before the others have pulled, might still make those drop their scopes. We did not try that. (Since [fixed](one-floor.md).)
- A refund of part of a loan, which only the old voters acted on, can be lost. Its units are then never sold again. The oracle allows that, at an alarmed site only, and not for the forced seam's own grants. (Since [fixed](../bugs/recovery-4-forced-keeper-leaks.md).)
- The theme seldom or never has both epochs answer one claim: a mutant of that fix was still alive when we stopped it after 18 minutes of CPU. A unit test guards it instead. Nothing guards the alarm for a rival.
- The oracle cannot tell which epoch gave a unit back.
- Seams with items of their own are still never forced rashly in the simulator. They share the audit, but may lose changes to stock, for which there is no oracle. (They [now are](../bugs/recovery-4-forced-keeper-leaks.md).)
- A new leader of a seam that was ever forced reads all its items once.
