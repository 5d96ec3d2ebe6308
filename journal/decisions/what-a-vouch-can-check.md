# What a vouch can check

**The problem.** `vouch` went by inodes, change times, the boot and the starts that others had heard. A file system that was rolled back within one start of its server changes none of those, and nor does a plain `cp` of `seams/`.
The voter then went on without its promises, with no flag. Three tests in `unsafe_commands.rs` do this with real processes.

**Who can know of a forgotten write.** Say that server 2 was rolled back past a decision, 1 is dead, and 3 runs.

| who knows | how it is found | why a true disk passes |
| --- | --- | --- |
| the rest of 2's directory | Each sync of the seams' log notes where the log ends, outside `seams/`, before a voter acts on the sync. A start finds the log shorter. | The note follows the sync, and the log's end only advances. |
| another server | It keeps how far 2's gossip said that its own lane was on its disk. 2 notes how far its old lane went before it fetches anything. | Gossip has only what is synced. |
| a device | It calls with a cut that no server in reach has. Servers remember that for 10 minutes. | A cut is on two disks, so this counts only while at most one member is out of reach. |

Any of the three makes the command ask for `--accept-selling-twice`, and name its witness. The first two outlast restarts, until the server is repaired.

**What is left is impossible to know.** (This overlooked the running kernel: see [K27](../bugs/K27-vouch-after-a-rollback.md).) Take two histories that are alike until the snapshot, with 3 cut off from then on. In one nothing more happens. In the other 1 and 2 grant a seat to a till, which goes offline, and all of 2's file system goes back.
Every byte that a running server or a calling device has is the same in both. Promise 78 says that the first must go on, so no check can stop the second. The command prints just this, whenever it goes ahead with no flag.

Two edges are coarser than that. A server notes the others' gossip ten times a second, and keeps it across its own restart only as of its seams' last sync. A decision that it has in its Raft log or its cut is not lost with 2's memory of it, however.

**Options that lost.** All were only reasoned about.

- *A flag on every vouch.* Scripts would always pass it, and the checks above would stop nobody.
- *Compare the batches that others hold of 2's old lane.* A batch is sent before it is written, so a plain kill would look like a rollback.
- *Compare how long a start was heard with how long it says that it ran.* A paused witness hears late, and would accuse a true disk.
- *A counter in gossip.* It needs a new message, and says no more than the lane's end does.

**Cost.** Listing one folder and one unsynced write for each sync of the seams' log, on the thread that syncs. A device that lies about its cut can make a vouch need the flag, and is named.

**Since then** the flag on every vouch [has won after all](majorities-and-flags.md). The checks stop scripts too, since they now refuse.
