# Gates of 0.1.0, and an archived day

This design was removed when [old programs were no longer served](no-live-old-programs.md).

**The problem.** A gate of 0.1.0 admits on trust any code that its list lacks. After an archive, it admitted used and refunded codes of that day, online and synced.

| option | why not |
| --- | --- |
| Send it a row that makes it refuse. | It reads only the rows of the scanned sale, so that takes a row for each archived sale, for ever. |
| Keep the removals from it. | A gate that missed a refund would never hear of it. And a large archive overflows the tombstones, so the list is sent afresh, and empty. |
| End its connection. | Gates watch several days. It would hear no refund for today either. |
| Send it a role that may not read the list, so that it drops the list. | A role cannot leave out one prefix, and a gate may have a built-in role. |
| **Let no such gate hold the list.** | Chosen. |

That has two halves. `archive` first writes a row that closes each list, after which servers give that list to no link of format 33 that lacks it. Such a gate says `not_held` for that day, and its other days work.
`archive` then refuses unless every enrolled device that may scan at those sites is known to be newer. In that order, no gate can enrol between the two.

Servers remember a device's release only while they run. So a gate that has not called since they started counts as old, until it calls or is discarded. A row for each device would spare that refusal, at the price of a write at every first connection.

**Wider shapes.** A prefix such as `gate/` covers a closed list, and a gate that was given it admitted used and refunded codes. So servers also withhold such a shape from a link of format 33, if the device's role may scan for that list. That includes the built-in `member`. The device can still watch each live day by itself. A role that may not scan keeps its wide shapes, so an old supervisor or gateway goes on working.

**Wider roles.** Both halves go by the role as it is at the time. A device of 0.1.0 that may only read can hold a thinned list, and once `set-roles` let it scan, it admitted used and refunded codes. So `set-roles` refuses, and names the devices, if it would newly let one that is not known to be newer scan for a closed list of its site. `--accept-old-gates` overrides that.

The check asks servers nothing unless the cluster is finalized and an existing role gains a `write` or `create` entry that overlaps `gate/`. If it must ask, and a site has no host serving, it cannot know, so it refuses and names that site.

**What is left.** The command makes the check, and servers do not. It misses an old reader that enrols, or an `archive` that runs, between the check and the change of the role. [K21](../bugs/K21-roles-set-during-an-archive.md) added a second check for that.
