# Vouching for a disk

**The problem.** Three of four servers lost power, and two came back. Thirty seconds later, with a spare server and `replace-after 5`, no till could get a right and no device could be revoked.
The [restart rule](restart-rule.md) had both survivors waiting for the dead voter, in the root too, so nothing could replace it. The only way out was to force every seam and accept selling twice.

**The options.** Only the last was built.

- *Go on after a timeout.* A rolled-back disk would then vote. That breaks promise 6.
- *A witness for servers, off the data disk,* as devices have. A snapshot of the whole machine rolls both back, so it weakens promise 6 too, and silently.
- **The operator says that the disk was not restored.** That is the one fact that the rule lacks. With it the voter is what Raft assumes, and the epoch goes on.

**What a vouch covers.** It names one start, and acts at once on the seams that are then waiting. It is not stored, and needs no leader: any server passes it on.
A server refuses it when it knows better: it has no memory of the seam, it found damage, or it is still catching up or copying.

A memory with no election in it counts as none. We first accepted it, and then saw by reading that an emptied voter writes just such a memory when it takes its epoch to be new.

**The check.** The model of the restart rule lets an operator vouch at any step of a restart. It is safe for intact disks within each of the bounds that the tests use for the rule itself, with another disk lost before or after.
A vouch for an old disk breaks it with one crash, as it should. In the simulator's Outage theme, the operator vouches at random, and may force a seam only if a voter's disk is unsound.
