# A bad bit in every log

**The problem.** Three servers were stopped cleanly, and each got one flipped bit, in a different record of its lane log. Each deleted all that followed: logs of 89,514 bytes became 17,702, 35,543 and 53,500.
None ever served again, although every state was intact and every record was good on two disks. `disk.failures` stayed at 0. Now they serve again within four seconds of being stopped, and each counts one failure.

**Finding the next record.** The old frame had one CRC, over the length and the body. Searching for the next record then costs a CRC of up to a whole body at each byte, and a device could hide a forged record
in its own batch. The frame now has a CRC of its own, which covers where the record is. That costs four bytes a record. A bad body is stepped over, and only a bad frame starts a search.
Correcting one bit from the CRC was only reasoned about: it does nothing for a lost sector.

**What follows a gap.** The log's one rule is that a batch comes after its causes. Patching the file in place, or an index with holes, would each have broken that for every reader. Instead the later batches stay where they are,
unindexed, and are appended again once their causes have come. The log is longer until it is pruned: 92,498 bytes became between 130,072 and 166,859.

**When no log has a batch.** A server whose state includes it skips it, once all its peers are present and none has offered anything for three seconds. We first skipped one hole at a time, to keep as much as possible.
With 300 bad bits a log, each hole took its own three seconds, and 8 of 150 seeds were still at it after 90. All holes now go at once.

A server whose state lacks the batch has to copy. The floor's rule, that two hosts of every scope are above it, does not cover this. So it gives its scopes up only to a peer that hosts them all and has all that it has itself forgotten.

**The seams' log** is shared by all voters, so nothing says whose record was lost. Later changes are kept if Raft's log matching shows that they fit. Every memory is marked as damaged, on disk, until the restart rule has
run, so that a second restart cannot make the disk fit to [vouch for](vouching.md).

## The last empty batch

Everything in a log is in a state within one checkpoint, except the last empty batch of each lane: naming it would take another empty batch, and so on for ever. It holds no edit, but it names a cut.
With its own server wiped and the other logs rotten, a device that had been shown that cut was never let in again. Three ways out were reasoned about, and the last was built.

| option | why not |
| --- | --- |
| Let the device in once every member is seen to lack its cut, and send its shapes afresh | No server can tell that the batch was empty. If it had the device's own sales, the device would get its rights back unspent. And the cut may be on the far side of a forced root. |
| Name empty batches too, slowly | Some batch is still the last, and an idle cluster would never stop writing. |
| **Store those batches with the checkpoint** | Chosen. It is one more checkpoint after each lull, and nothing while there is trade. |

The new timing failed an older test, and showed a worse bug. A server that was about to give up its scopes checked the peer's *gossip*, which could be half a second old. One host of three gave a scope up, skipped further,
and then stood in for the other two, so that nobody had it. The answer to a pull now lists the scopes as of the very cut that it names. And a batch that is in the stored tail no longer costs a server its scopes.

## A batch in one state

Outage seed 8000005138, one of 2,200, never healed. A quiet cluster had raised its floor, and every server was killed 6.6 s later, with checkpoints 8.3 s apart. Only server 3's state had kept that decree, and then every log rotted.
The other three host south, which server 3 does not, so they rightly kept their states. They went on without it, and never counted as repaired.

| option, each only reasoned about | why not |
| --- | --- |
| Keep south as it is, and copy the other scopes | Nobody knows that the lost batch left south alone. If it had a sale there, its till would be let in and get its rights back unspent. |
| The same, with proof: each state notes the last batches that touched each scope | It would cover a busy cluster too. But it costs every step, and changes the state, the log and a message. |
| Have the server that is ahead give way | It has the last copy of those edits. |
| **Let the tail have groups, and store it ahead of the step** | Chosen. The batch goes back into the log, so nobody gives anything up, and no format changes. |

The tail is now the log's last 128 batches, within 32 KiB of groups. It goes ahead of the step because a crash keeps any prefix of the state's writes. That happens only for 128 batches after a pause of a second, so not during trade.

## What is left

- If a *busy* cluster crashes and the same batch then rots in every log, the states can differ by more than a tail. The hosts of a scope that were all behind then waited, until [limits-4](../bugs/limits-4-damaged-logs.md) had each state keep all its batches above the floor.
- A batch that is lost from every log less than a checkpoint after it was sealed is gone, whether or not it was empty. Devices that were shown it then wait, which keeps them from selling a right twice. A backup and a restore lets them in.
- A power cut that garbles the middle of an unsynced tail looks like damage. It raises the alert, and rules out a vouch. In the simulator, whose power cuts often do that, 43 of 400 Outage seeds needed a force.
- Damage to the same seam in the logs of two voters is two old disks at once, which the restart rule does not promise to survive. The seam went on with the best log that was left, until [limits-4](../bugs/limits-4-damaged-logs.md).
- If each of two states has a batch that no log has and the other lacks, both keep their data, and neither caught up, until the same fix.
