# One gateway for each key

**The problem.** A retry at a second gateway sold again if the first try had got only a 202, or if the second had not heard the servers for 5 s. The round of questions for each key that narrowed this also took two gateways from 696 sales a second to 64. No question can close it: a gateway that is cut off looks like one that never saw the key.

| option | outcome |
| --- | --- |
| Ask the servers about each key | That was the bug, and the cost. |
| Hash keys over the gateways | Adding one moves keys that were answered, and callers must know the hash. |
| Prefixes that may not overlap | A lone gateway has the empty prefix, so none could be added without taking its answered keys. |
| Take a prefix once every receipt is heard | A 202 has no receipt. |
| **The longest prefix, once every other gateway has heeded it** | Chosen. The row that says so follows all that gateway's answers, so causal order does the hand-over. A new key costs a few local reads. |

**A wrong guess.** The first design heeded by name, so that a replacement on a new disk waited for nobody. But that guesses that the old disk is dead. It may be cut off with 202s, or be the other half of a blue-green deployment. So gateways heed by device, and a lost one must be revoked.

**Restores.** A gateway keeps the others' bids in its own notice. So it still refuses their keys if a restore has taken their rows.

**What it costs.** A retry at the wrong gateway gets a 421, and no longer the first answer. Adding or replacing a gateway waits for all the others, or for their revocation.

**What no gateway can prevent.** One of an earlier release takes any key. One that is upgraded does not wait for those, or a dead predecessor that nobody revoked would stop a lone gateway's sales. A gateway whose own notice is lost with a restore, and which no longer keeps that group, knows only of the gateways that the backup has.

**Tests.** `sibling_gateways` in the system tests, and the cases `owners-1`. Two gateways' speed has not been measured.
