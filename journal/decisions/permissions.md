# Permissions, for devices that were offline when the rules changed

## The problem
Any enrolled device could read and write everything, for ever. Two promises make the usual answers wrong: an honest offline edit is never refused, and replicas
that got the same groups agree. Unless a number is given, the options below were reasoned about and not built.

## Which role judges a group
| option | why not |
| --- | --- |
| The role as it is now | Refuses an honest outbox, which then blocks for good. |
| The edition that the device names with each group | A liar names any, so it is the choice below with more bytes. |
| The same, and the server remembers the latest that each device has acknowledged | An honest device restored from a backup commits under an old edition again. |
| Old editions run out with the certificate | An expired device must still deliver. |

**Any edition since the device enrolled.** The certificate holds that number, and groups carry nothing. A liar keeps its old write permissions; revocation is the remedy.
Roles ride in the topology, because a device is already welcomed only by a server whose topology is as new as its own.

## Quarantine
The first idea was to keep the group's dot and swap its edits for a row that holds them, so that marks move and the device empties its outbox. That diverges. The same group
can be in the lane of a server that has not heard of the revocation, and whichever meaning a replica meets first wins. A second writer derived from the device's fails the same way, since
two servers can wrap one group differently. So the server writes the rows under **its own** dot, and the device's marks stay still. Accepting is then just a late upload, and safe to repeat.

Discarding single groups was dropped: a later group may refund the discarded sale. Discarding is one final ruling, and deletes nothing.

## Refunds
A return named a grant and some units, and the seam believed it. Any device could free what another was about to sell. The uploading server cannot check, since it may host
neither the item nor the seller. Trusting closed loans would save two hops, but a holder could then close, refund and still sell, with no alarm. So every refund is checked by the seam
of the holder's home. For a loan of that same seam it costs one row read; otherwise two more decisions. A holder's own return must sit next to its use of the right, which needs no read at all.

## How many rights
A counter in each seam would cost a write per grant, and count units that are sold but not yet closed. The device's own server has its rights, so it counts there, for limited roles only.
A device picks its own life id, and could have shed its count that way. So a holder's id now starts with 40 bits of its device, and one prefix covers all its lives.

## Expiry
An expired certificate that renews itself means nothing, and one that TLS rejects strands an outbox. Quarantining expired devices would let one server's wrong clock hold up a site's sales.
So an expired device uploads as usual, and reads nothing. The certificate says when it was signed, and its life is a setting of the cluster, so a mistake can be undone for all at once.

## What the tests found
`seamline-sim --from 1000000000` adds an operator who narrows the role, revokes, accepts and reinstates. It does not discard, or let certificates expire: only the tests on real processes do.

- 4 of the first 1,500 seeds: a power cut kept the cut with a new placement but not the atlas, and a lone server **forgot a revocation**. Peers had always hidden that. A server now reads its cut at start.
- 2 of them: a device announced a shape that the topology it had just been sent forbade. We had thought that dropping shapes before each greeting was enough.
- 2 of the next 12,000, nothing to do with roles: a far server pulled one fixed amount per round trip, less than the cluster wrote, and was rebuilt over and over. Long pulls now grow.
- On real processes, `revoke` failed in a partition because it stayed with a server on the wrong side. And a device could not be reopened at once while its app was spawning a process.
- By reading: a restore dropped the placement, and with it every revocation.

## Cost
Checking a sale's five edits against its role, in a loop on a busy machine, one run: 21 ns for `member` and 80 ns for `till`. It runs once on the device and once on the server.
The first try took 481 ns for `member`, nearly all of it in comparing keys with the empty prefix. `has_prefix` now tests for that first. The effect on a whole cluster was not measured.

`seamline cluster revoke` took 0.23 s, three times of three, on five idle servers on one machine. That includes waiting until all had reported it.
