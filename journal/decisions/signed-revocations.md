# A revocation needs no seam

## The problem
A revocation was a decree of the root's seam. On a site with no uplink, `revoke` waited 30 s, said that the change "still may be" agreed, and was dropped. The same happened with one voter dead and one restarted.

## Options
| option | verdict |
| --- | --- |
| Keep the order at a server, and submit it later | The stolen till sells on site until the uplink is back. |
| A new message between servers, and a new file on each | It needs its own repeats, its own sync, and its own place in a backup. |
| A row of the root | Chosen. Every server hosts the root, so the lanes already put the row on two disks, spread it, and back it up. |

## The choice
The authority signs the device's id and a number. A server writes that as `$revoked/DEVICE`. Wherever a device's standing is asked for, such rows are laid over the agreed rulings.
The overview that the steward starts from has them too, so the root's leader decrees them with no further code. The rulings already counted each device's revocations, to tell an answered one from a later one. A row holds while its number is above that count.

The number is the date in seconds, and not the count plus one. A site that has missed a reinstatement, or a second revocation, would otherwise sign a number that was answered already.

Devices are sent the topology with these revocations added, under its old version. A device of this release takes the addition, so gates on site refuse the stolen till's codes. A device of format 33 ignores it until the version rises.

## Cost
One row of about 100 bytes for each device that was ever revoked, read again whenever the placement changes. While one is not agreed, each device that connects is sent the topology.

## What still needs the seam
Discards, reinstatements, roles and shut-outs. A reinstatement lets a device in, and a discard is final, so neither should happen on one side only. Those commands now say that the order is not kept, and must be given again.

A signed revocation does not say whether it was answered. Devices that pass them to each other will need the answered number too.

The date as a number lost a revocation that crossed a later one: see [orders-3](../bugs/orders-3-crossed-revocations.md).
