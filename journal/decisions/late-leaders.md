# A late leader, and a host of last resort

**Problem.** A lead host behind a slow, lossy link cost its site 3 s, where the limit is 2. The lab's `by_second` and the servers' logs showed why. With 480 ms more and 2% loss, the leader knew after 0.8 s that it was degraded, and offered its seams.
Everything after that had to cross the bad link, which stalls for 0.7 s at each loss: the offer, the vote, the new leader's heartbeat, and only then the word to the devices. The site's seam had a new leader after 3.8 s.
The followers never timed out, since heartbeats kept coming. There were three judges of health: the log's, Raft's timeout, and the sessions' count of Raft's heartbeats.

**Options.**

- *Degrade sooner.* Only reasoned about. The offer still crosses the link, and a disk that all servers share would move leads for nothing.
- *The leader steps down when degraded.* Only reasoned about. The followers' timeout starts after its last delayed heartbeat.
- **Both ends notice by themselves.** Gossip echoes the receiver's tick. A neighbour whose echo is five ticks old is late, whether it is dead, paused, split off or slow. Voters then desert it, and it sends its devices on without waiting to hear who won.

Sessions and seams now go by the log's health alone. Raft's timeout went from 0.5 s to 1 s, as a backstop, so a store that is busy for 0.7 s no longer loses its seams.

## Each kind of fault

Six sites, six servers of one core, 900 devices, 1,200 actions a second, disks in memory. Each fault strikes the busiest server, with about 320 devices, for 5 or 6 s. One run each on the same seed, starved 11% and 10% of the time.

| worst 5 s, p99, ms | 480 ms more, 2% loss | 120 ms more, 2% loss | pause | split | wipe | disk full | kill |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| before (`813822c`) | **2,834** | 1,514 | 1,143 | 1,401 | 604 | 417 | 525 |
| after | 995 | 787 | 1,164 | 773 | 532 | 558 | 333 |

Before, the 120 ms link cost 1.4 to 1.8 s in every second that it lasted. Some devices had moved so often in the earlier faults that their pause between moves kept them there (inferred from when they moved). That pause is now kept for each host.

## Larger runs

One run each, with disks in memory and, but for the baseline, the servers starved under 5% of the time. Times are the p99 of the worst 5 s, in ms.

| | kill | pause | split | slow link | wipe | rollback | disk full |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `faults.toml`, seed 77, which met every `[expect]` line | 483 | 1,207 | 850 | | 487 | 448 | 485 |
| one site of 2,000 on three servers of two cores, 1,200 actions a second | 915 | 1,538 | 1,447 | 1,287 | | | |
| the same on the baseline, `04e259e`, with devices spread over the hosts, but starved 13% of the time | 556 | 1,271 | 1,688 | 1,420 | | | |
| 1,200 devices, and the seam's leader fails 0.2 s into a rush of 10,000 requests a second | | 1,471 | 1,004 | 1,143 | | | |
| that rush's winners | | 1,377 | 899 | 1,020 | | | |

So a lead host costs about 0.3 s more than the spread when it is killed or paused, since all 2,000 move at once where 700 to 1,000 did.
The site of 2,000 gathers and comes back at 400 devices a second, which takes until 9 s after the fault's end. The p99 of each of those seconds was 106 to 172 ms, but for one of 251.
A rush of 20,000 requests a second with no fault changed no lead and moved no device.

A pause is now the worst kind. A paused server tells nobody to go, so each device waits out its own second, and only then begins a handshake. Dialling during that second would hide the handshakes. It was not built.

In all of these but the rush, `served_fault_window_p99_ms` was infinite: over 1% of the due customers in some 5 s got no sale. We have not looked at why.

## A device that was offline during a split

It dials the usual leader first. If that is on the side with no quorum, and has far servers for its second disk, the device is shown a cut that the other hosts lack, and is stuck there.

- *Refuse devices on that side.* A site whose other two hosts are dead would have no receipts at all.
- *The server remembers whom it has refused, and relents.* Each new call would cancel the device's attempts on the other hosts.
- **The server refuses, and the device insists** once the other hosts have failed it again, or have had 3 s.

The price is up to 3 s more for each connection to the last host of a site, if the other two are silent and do not refuse.

## A server that is behind

At full size, a server that had been split off for 30 s was handed its leads back while it was still 30 s behind. It had been serving all along, and its own batches were quick. Healthy now also means having all that the neighbours held a second ago.

## Durations

The constants of type `Duration` in the crates of the server, the device and `core` were 107 at `d7c938a`, 117 at `813822c`, and 107 after this. `Tuning` had 4, 12 and 14, all of which the simulator varies. Other work of the same day is in those counts.

Four rules went: the stay before a device is told of the lead, the pause between a device's moves with its forgetting, the sessions' count of Raft's heartbeats, and the lapse of a peer's word that it is healthy.
The roll call, pulls, placement's reports, detached reads, copies and the wait for a lost batch now follow from `peer_timeout`.

**Not done.** A device has no gossip, so it keeps its own timeout. Placement still hears of servers by reports of its own, since those also show a store that is stuck. Links keep their pulses. The simulator varies none of the constants.

## What we got wrong

- *Lateness as a time.* A server that had itself been paused would have found all its neighbours late, and sent its devices away. It is a count of the server's own ticks.
- *A leader that is not in service should go.* A new leader's first heartbeat can come before the gossip that it is serving, and seams changed leader right after their founding. A voter deserts only a leader that it has seen in service.
- *Every short stay at a host should lengthen the pause before moving back.* Refusals at a cluster's start counted, and a returning backlog waited 2.4 s at the wrong hosts. We first blamed the leader's health. Only moves count now.
- *A peer's last word on its lag holds until it is absent.* Once the simulator varied the timeout, a dead neighbour whose clock had leapt kept a server from giving receipts for 20 s. That word now fades as the peer's own memory of it would.
