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

[The command](../../crates/operator/src/cluster/recovery/lost_region.rs) adds one state: a member that is shut out. The rest is a doubt and some forces.

| option | result |
| --- | --- |
| Hand the scopes over at once, and withhold only their cuts | Late groups also edit other sites' scopes, where they would show before their causes. |
| A row for each ended lane, so that its cuts prove nothing | The end of a doubt voids every proof already. |
| Park until the tills are heard, and merge under one doubt | Chosen, but only with the flag. See [below](#why-the-flag-is-always-needed). |

Nothing is frozen, since only a restore can freeze. With the flag, a unit that an absent till sold on a lost grant can sell again.

## Wrong guesses

- That a site's census must hear its far host. One region's outage would then have stopped `release` and `confirm` at the sites of another.
- That a far host could answer detached reads. It lags for as long as the scope's region is cut off.

## Cost

Each scope is stored and merged four times in place of three. A parked group is written twice. With no uplink, a site's `salvage`, `release` and `confirm` wait.

## Why the flag is always needed

The command first went ahead without it once every enrolled till had called. A drill then sold a seat twice, in four runs of four. The seat had been sold in the region's last moments by a till that was on no list:

- one that was revoked during the outage, whose sale went to quarantine;
- one that had enrolled in those moments;
- one that was put back to a copy, which raised no alarm.

An interrupted run also left every site stopped, since the next could not tell that doubt from lost history. Freezing the forced seams' free stock would close all three, and is not built. So without the flag the command changes nothing. It cannot list the tills then, since they are only called once the servers are shut out.
