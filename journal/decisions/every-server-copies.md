# Every server copies every batch

## The problem

[To write fewer bytes](bytes-follow-the-sale.md#the-second-copy), a cluster of six or more kept a batch's second copy only at that batch's own site. That was recorded as a risk that takes damage to every log. [operator-1](../bugs/operator-1-given-up-batches.md) showed that damage to one log is enough, if that server had acknowledged the batch.

## Options

| option | verdict |
| --- | --- |
| Count the wait for a peer only while some peer is in reach. | Not enough, by reading: in one of the two cases the server reaches four peers, none of which has the batches. |
| Wait for every peer, and change nothing else. | Safe, but one bad sector would keep a server down for as long as any member is dead. It leaves [K6](../bugs/k6-one-site-had-the-copies.md). |
| Let a log have holes, and fill them later. | Not built. Acknowledgements, gossip and repair all take a log for a prefix of each lane. |
| **Copy everywhere, and wait for every peer where a copy is still missing.** | Chosen. It deletes `is_copied`, `is_fellow`, and the rule that had idle seams write their copies within two ticks. |

## Cost

A far server writes each batch to its state, and to its seams' log, as well as to its lane log. Links carry no more. No format changes.

Since format 36, a far server [leaves its copy out](sparing-far-servers.md) once two other disks have one.

## What the simulator no longer sees

Three fail points of chains survived this change, since every server now mends itself. Two are caught again, by a new scene and by more seeds. The third, `copied-link-is-given-no-head`, survived three new scenes and 48 seeds, and was removed. Its rule in `take_back` stays, and no test is known to fail without it.
