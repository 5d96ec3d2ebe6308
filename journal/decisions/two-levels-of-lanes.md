# Two levels of lanes, for ten times the size

Nothing here is built. The figures for 300 servers are extrapolated from runs of 3 to 30.

## The problem

Every server takes every batch, so what a server pays for others' batches grows with the cluster, and what the cluster pays grows with its square.
[Sparing far servers](sparing-far-servers.md) has lowered the price of a far batch, and left their number. With 300 servers, each log would still take some 26,000 batches a second, and gossip with 300 peers about 300 lanes.
Growing the sites in place of the cluster fails too: the busiest region would need 16,000 sales a second of a store's thread that stops near 20,000.

## The design

Each server writes two lanes. Its *local* lane has the groups whose scopes are all hosted in its circle, and goes to that circle and to its far hosts. Its *wide* lane has all other groups, and goes everywhere, as every lane does today.

A wide batch names the wide batches in its past, and how far its own local lane had come. It names no other circle's local batches. So outsiders never hear of a local batch, not even by a header.
That is what [bodies to hosts](bodies-to-hosts.md) lacked: it dropped the bodies and kept the headers, and a far batch costs its header and its message.

In a small world with the target's mix, 8% of the batches that had groups touched a far scope. So a server would take its circle's three lanes and about a twelfth of the rest. The cluster would grow by circles, and no store would need a second thread.

## What it must answer

| today's rule | what would carry it |
| --- | --- |
| Whoever has a batch can supply its past. | Anybody can supply the wide part, which is all that an outsider needs. The circle can supply all of it. |
| A refund comes after the far order that its till has read. | The read returns the order's place in its local lane. The refund carries that place, and the order's hosts wait for it. |
| A receipt needs two disks, even with both neighbours dead. | The outsider that acknowledges is first sent the local lanes that it lacks. |
| A scope can move to another region. | Its groups go into wide lanes from before the copy begins. |
| One floor, and a backup at one cut | Each needs a position from every circle. |

## Why not now

The target is thirty servers, and they have room. This is a new format, and every argument that rests on a cut being one batch's whole past would have to be made again.
