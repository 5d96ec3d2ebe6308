# One lead host for a site, and one rule for health

**Problem.** Each device chose its own host. Two times in three, a sale's gate was on another host than its till, which had to seal a batch of its own and have that acknowledged. A grant had the same detour.
When servers were split, a site's devices stayed on both sides, and gates missed their own site's sales until it healed. And a slow server was judged by *limp*, *brisk*, *busy*, *aside* and *stall*, with eleven constants.

**The choice.** A site's devices use the host that leads its seam, and a slow server gives up the lead.

- The leader of a seam is the first healthy voter in the scope's order of succession. It gets there by Raft's transfer of leadership, so a move costs one election and no timeout.
- A host only *tells* a device where the lead is. The device keeps its session until it has got through there. We thought of sending it away, as a limping server did, but a device that cannot reach the leader would then have nobody.
- Health is the wait of a server's own batches. A server between healthy and degraded keeps what it has, and probation doubles with each relapse.

## A site of 2,000 fails over

One site, three servers of two cores, 2,000 devices, 1,200 actions a second, disks in memory. The busiest server is killed at 20 s, and the busiest then is paused at 42 s. One run each.
**The machine was shared, and the servers waited for a core 10 to 30% of the time, so no row counts as a measure of latency.** The last row also has other work of that day in it, and was the least starved.

| | starved | worst 5 s, p99: killed | paused | held rights, p50 / p99 |
| --- | ---: | ---: | ---: | ---: |
| devices spread over three hosts (`04e259e`) | 30% | 1,682 ms | 1,923 ms | 68 / 186 ms |
| a lead host, and all devices fail over to the next leader | 29% | 2,294 ms | 3,192 ms | 66 / 204 ms |
| a lead host, and they fail over to both other hosts, and gather afterwards | 10% | 1,274 ms | 1,993 ms | 49 / 80 ms |

The second row is the commit "Gather a site's devices at the host that leads its seam". Our guess was that one move is better than two. But [a failover is mostly handshakes](failing-over-together.md), and one server then had all of them.
The second move is off the sale's path, and is paced. A standby connection would take the handshakes out of a failover altogether. It was not built.

## Each kind of fault

Eight sites, six servers of one core, 1,200 devices, 1,500 actions a second, disks in memory. Each fault strikes the busiest server or the seam's leader. One run, whose servers were starved 10% of the time.

| | kill | pause | split | 400 ms more and 2% loss | wipe | disk full | two split off |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| worst 5 s, p99, ms | 469 | 1,155 | 1,364 | **2,972** | 581 | 527 | 1,524 |

The slow link misses the 2 s. We have not profiled it. Noticing takes 0.8 s, and the transfer, the word to the devices and their last cuts all cross the slow link. [That was mended later](late-leaders.md), as was the offline device below.

## A split

A device can go on only at a host that has the last cut that it was shown. A leader that was split off together with far servers had its batches acknowledged by those, showed the cuts, and so kept its whole site on the side with no quorum.
Now a server that hears from neither neighbour goes by far acknowledgements only after it has been isolated, and has sent its devices away. The simulator's scene has the site at the new leader within 2 s.

The price: if both neighbours are really dead, the site waits for the second of isolation and a second of roll call, where it used to wait 40 ms.
And a device that was offline when the split began may still dial the old leader first, and then stays there until the split heals.

## What we got wrong

- *One host does all of a site's admitting.* In the simulator's overload, a live sale took 3.3 s, where the limit is 2. Every backlog had a turn of many groups before a till's one. Charging backlogs four times over did not help by itself (3.2 s).
  Giving short queues a head start did, and then the recovery took 5.7 s of the 5 allowed, until devices with a backlog were sent fewer cuts.
- *A follower cannot see the gates.* A returning site lands on any host, and the followers took its backlog at full speed while the gates fell 4 s behind. We first blamed the test for a gate's lag, and changed that for nothing. A host now takes a backlog slowly if the site's lead is elsewhere.
- *An idle server is not a healthy one.* A server whose batches were slow gave up the lead, had nothing to seal, and took the lead back. Health now counts the last batch too.
- *Gathered devices blinded the simulator.* A forced rebel voter had nobody to sell to, and a forger's odd host nobody to mislead. Those scripts now confine some devices to one host.
- *The store heard of isolation a tick late,* and showed a far-acknowledged cut meanwhile. It now sends its devices away before each step.

**What was left of the other rules,** [until later](late-leaders.md#durations). The timeouts of links, of placement and of devices are still their own, and timeouts still stretch with the neighbours' lag. Leads are balanced by their number, not by their sites' sizes.
