# One floor, by a majority of all members

**The problem.** Five servers, with small logs. Two were cut off, and we followed the runbook on the other three: force both seams, replace both servers. Each side gave receipts for 400 edits, and pruned past the other.
After the healing none of the old side's 400 arrived, there was no alarm, and its devices were never welcomed again. [Earlier fixes](forcing-a-site.md#nobody-had-the-site) only kept the two sides from dropping their data.

**The choice.** Only a side with a majority of all members may force the root, prune past absent servers, or change the members. The same run now brings all 400 over, and the device syncs.

Counting heads is not enough, since a server can give each side its majority in turn. These were reasoned about, and only the last was built.

| option | what is wrong with it |
| --- | --- |
| Count the servers that are present. | A report is up to 1.6 s old. A server that has just changed sides counts for both, and the old side can shrink the cluster until it needs nobody. |
| Members first promise, durably, to leave the old root, and then the force is written. | If the forcing server dies between the two, the old root still leads, so it cannot be forced, and it can never prune again. |
| Merge the two sides' members as sets. | A scope's hosts might then not be members. |
| **Force first, ratify after.** | The forced charter is the request for promises, and a checkpoint that has it is the promise. The forced seam grants rights at once, and changes the placement or the floor only once its leader's cut covers a majority's promises. |

The placement's version used to leap in the force itself. It now leaps at the ratification, so a forced root first learns of any change of members that a majority had. No message was added: checkpoints were gossiped already, and
a server takes one at once when its root or its members change. Adding a scope needs the majority too, since the losing side's new scope would be forgotten with its rows. Revoking a device does not.

**What went, and what stayed.** The floor is no longer the union of its rows' versions. We expected to delete the other special cases too, and could not:

- A server still keeps a scope until two of its hosts have it, since a forced root may undo a move that it never heard of.
- Reports still name a floor by its hash, since a forced root may reuse the number of its old voters' last step.
- A server still refuses to drop its scopes for a history that lacks something which it has itself forgotten. [Damaged logs](damaged-logs.md) need that too.

**What was left,** until [recovery-9](../bugs/recovery-9-parted-root.md). A promise is on one disk. If a server backs a forced root, loses its disk, and then joins the old voters while the partition lasts, both sides have had a majority, and may part as before.
Making it hear from a majority of the *others* first would stop three servers with one dead from ever replacing it after a restart. The runbook says to stop the other side before starting an empty member.
