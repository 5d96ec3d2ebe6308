# fork-4, fork-6: forks that went unnoticed

**Found by** an attack on [the fix of fork-1](fork-1-two-decisions-with-one-number.md).

**How it showed.** 14C sold twice with no flag, in three ways.

| the fork | what showed it | now |
| --- | --- | --- |
| turned up once hosts had forgotten the first decision's fingerprint | A decision that could not be checked, which was only logged. | That opens a doubt, at each host that has started since it was sealed. |
| turned up on a disk that had pruned the lost history | Two floors, neither of which covers the other. No batch could cross. | That opens a doubt too. |
| was met only by the earlier release | The chain of forgeries, which that release keeps in the scope. | A host looks through it for its seam's dots, whenever it comes to have a scope. |

A restore keeps the chain. So a link counts only if its number is past the seam's last in any backup that was restored.

| option that lost | why |
| --- | --- |
| A new writer whenever all three voters have restarted | It needs a new format, and a round of agreement after every power cut. It does nothing for forks that are already stored. |
| Keep every decision's fingerprint | About 50 bytes each, at up to 250 a second, is 1 GB a day for a busy seam. |
| Call an unchecked decision a fork | It may be a repeat, and only a restore ends a fork. |

**Cost.** One honest run now needs the operator's step. A leader dies with a decision that only its own lane has, runs on another disk for some 100,000 groups, and is then given the first disk back, after a host of that scope has restarted.

At first no restart was needed, and seed 6000000028 stopped a cluster that had lost one disk. A fork needs a second voter to lose the decision, so a host that has run since before the batch was sealed now leaves the doubt to those that have not.

**What is left.** A server whose disk has pruned another history never catches up, and must be emptied.

**Tests.** The cases `fork-4` and `fork-6`.
