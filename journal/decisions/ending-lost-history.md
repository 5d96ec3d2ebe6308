# Lost history ends only by an operator's step

## The problem

After two disks went back, a *doubt* stopped grants until every till had been heard, and then ended by itself. No list has the tills that enrolled in the lost history, so the servers counted enrolments, and then dated them, and then hashed the last second. Each guess had a counter-example that sold a seat twice: a newcomer at a slow clock, a device from an earlier loss, one of the same second. Others kept a doubt open for nothing. Cuts went on meanwhile, so a refund could show before its sale.

## Options

| option | result |
| --- | --- |
| Mend the count once more | Five fixes had each left a case. Not tried. |
| A new incarnation after any loss | Sound, but it restores every site and freezes all stock for a few lost batches. Kept for forks alone. |
| The operator's step after a missed cut too | One wiped disk, while the other holder of a cut is down, would need an operator although nothing is lost. |
| The step for a lost cut, and none for a missed cut that turns up | Chosen. |

## The choice

[A doubt](../../crates/cluster/src/doubt.rs) closes the gate of a restore, and `cluster recovery --accept-selling-twice` opens it. The wanted enrolments, the homes' roll and the dates are gone. The count stays, since a restore's roll uses it. [A host's part](../../crates/sync/src/sessions/lost_history/mod.rs) is one type.

| attack | answer |
| --- | --- |
| A desk starts over at one host, and uploads its refund at another that has not heard. | It starts over only once every member has written that it shows nothing. |
| One disk is wiped while the other holder of a cut is down. | That cut is only missed. Grants go on by themselves once it is back. |
| A thief has a shut-out server's key and a device. | He can open a doubt until that device is revoked. A barred device proves nothing. |
| A bookmark from format 34 has no proof. | Its device starts over, and stops nothing. Quarantine was considered, but would keep its sales from taking their units off sale. Its refund waits 20 s for its sale, and may then show alone. |
| A server of the earlier build ends the doubt during a rolling upgrade. | A new server writes a `wanted` row that no device answers. |
| The seam has forked. | [Hosts stop, and the flag is refused](../bugs/fork-1-two-decisions-with-one-number.md). |
| The seam's leader lags behind the host that hears of the end. | A leader lends nothing until its own cut has the end, and so the late sales before it. |
| A doubt had ended in the lost history, so one step would not void every proof. | The new doubt's count passes the one in the proof. |

## Wrong guesses

- That the flag should be refused while hosts differ. After a fork they need not.
- That a missed cut had to turn into a doubt by a timer of its own. Its witness does that, and if none calls again, grants simply stay stopped.

## Cost

After two disks go back, no site gets a cut until somebody acts. Tills sell what they hold. Each server reads one more row in each step.

## What counts as proof, and for how long

A device proves a loss with a bookmark that a server has signed. A revoked or expired device proves nothing. A cut is not `missed` while two or more members are away and one of them wrote it, since any partition looks like that, so its device waits. `cluster recovery` reports a doubt once every server that is present has stopped.

A server names a device that has started over until that server's first restart after a day. The cluster records the loss too, and that alarm lasts until it is acknowledged.

The first host to meet two decisions with one number stops the cluster, whether or not a doubt has ended. If servers of an earlier release met both, the cluster stops as soon as one of those hosts is upgraded. A decision that is too old to check opens no doubt if the scope's other hosts have all run since before it was written, since their disks cannot have gone back.
