# A far host parks a dark region's sales

## The problem

A site's three hosts share a region. While that was down, its tills got no receipts although 27 servers ran, and no server could prune its log.

## Options

| option | result |
| --- | --- |
| A fourth host in another region, which devices may use | A till has often seen a cut that only the dead region has, so it would wait there. Its cut would also count as missed, and stop every grant. |
| Keep such groups in the quarantine | That skips the checks of rights, since an operator judges. Merging from it unasked would let a till spend anything. |
| Name far hosts in the placement | Neither it nor the topology can gain a field while format 35 is spoken. It would also need orders, and a steward's rule. |
| A function of the topology; groups kept as they came, and replayed through the usual checks | Chosen. |

## The choice

[Far hosts](../../crates/core/src/far_hosts.rs) follow from the topology. The first keeps the scope, and [parks](../../crates/sync/src/sessions/parking/mod.rs) uploads as rows while no host serves. It never asks whether it has a device's cut. A [courier](../../crates/sync/src/sessions/parking/courier.rs) later says to a host what the device would have said, so waiting for causes, credit, checks and repeats need no second copy. One [row of the root](../../crates/cluster/src/parking/mod.rs) tells every census that something is parked.

| attack | answer |
| --- | --- |
| The floor passes a region, and then its one far host loses its disk. | The floor needs two far copies. The second is made only while the hosts are silent and the log is half full. |
| A far host and its neighbour are cut off, and give receipts that a census at the hosts cannot hear of. | Its notice is on most members' disks before the first receipt. [A model](../../crates/cluster/src/parking/model.rs) finds the miss without that rule, and none with it. |
| A gateway goes back to an old disk, and cannot know that it had parked an answer. | A gateway never parks. Otherwise each of its starts would need the far region, and a site with no uplink would lose it. |
| A device parks under a cut that it has made up, so that no census ever ends. | Its courier is told to start over like any device, and merges the groups as late. |
| A device is revoked after its receipts. | Its parked groups are merged, as they would have been at a host. One that is revoked already is not parked. |
| A device that was only out of coverage calls its far host. | That takes devices only while it finds no host serving. The device asks ever less often, down to every 20 s. |

## Giving a region up

The first design shut the region's servers out while they stayed hosts, heard its tills at the far hosts, and merged under a doubt. It froze nothing, and [has been replaced](giving-a-region-up.md).

## Wrong guesses

- That a site's census must hear its far host. One region's outage would then have stopped `release` and `confirm` at the sites of another.
- That a far host could answer detached reads. It lags for as long as the scope's region is cut off.

## Cost

Each scope is stored and merged four times in place of three. A parked group is written twice. With no uplink, a site's `salvage`, `release` and `confirm` wait.
