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

## A device that was offline during a split

It dials the usual leader first. If that is on the side with no quorum, and has far servers for its second disk, the device is shown a cut that the other hosts lack, and is stuck there.

- *Refuse devices on that side.* A site whose other two hosts are dead would have no receipts at all.
- *The server remembers whom it has refused, and relents.* Each new call would cancel the device's attempts on the other hosts.
- **The server refuses, and the device insists** once the other hosts have failed it again, or have had 3 s.

The price is up to 3 s more for each connection to the last host of a site, if the other two are silent and do not refuse.

## A server that is behind

At full size, a server that had been split off for 30 s was handed its leads back while it was still 30 s behind. It had been serving all along, and its own batches were quick. Healthy now also means having all that the neighbours held a second ago.

## What we got wrong

- *Lateness as a time.* A server that had itself been paused would have found all its neighbours late, and sent its devices away. It is a count of the server's own ticks.
- *A leader that is not in service should go.* A new leader's first heartbeat can come before the gossip that it is serving, and seams changed leader right after their founding. A voter deserts only a leader that it has seen in service.
- *Every short stay at a host should lengthen the pause before moving back.* Refusals at a cluster's start counted, and a returning backlog waited 2.4 s at the wrong hosts. We first blamed the leader's health. Only moves count now.
