# When every machine is slow

## The problem
In a lab run on a machine that was short of CPU, pending sales stayed unsettled and an import timed out. Every timeout that gives up on a
server assumed that another is quicker: a second without an acknowledgement sent devices away, a server that did so could not lead a
seam, and half a second of silence began an election.

The simulator's *famine* holds every process up for as much as 2 s at a time, and lets every sync take up to 3 s. It then gives each device
one more group, a pending sale if there is stock, and waits for all to be done.

## Options
- **Longer timeouts.** Only reasoned about. Every ordinary failover would pay for them.
- **Double the timeout after each false alarm**, as devices do. Only reasoned about. A server cannot tell a false alarm from a partition
  that has healed, and one that alone has a slow disk would learn to keep its devices.
- **Gossip how slow each server is, and stretch by the quickest neighbour (chosen).** See `lanes/slowdown.rs`. Below 250 ms of lag nothing changes.

The 49 famines of the first 500 seeds, without stretching (now the fail point `timeouts-never-stretch`) and with it:

| | fixed timeouts | stretched |
| --- | --- | --- |
| simulated seconds until all devices are done, with 3 s of traffic: median | 11.8 | 9.0 |
| the same, 90th percentile | 41.3 | 19.0 |
| the same, most | not in 183 | 30.5 |
| times that a server took itself for isolated | 972 | 15 |

## What failed
At first a server that had heard from nobody also took new devices for the whole stretched time. In 1 of 6,000 seeds it was really cut off, and
showed a newcomer a cut that no reachable server had. It now keeps its devices while in doubt, but takes no more. The table is from before that.

## Wrong guess
That fixed timeouts would stop nearly every famine. Only one of the 49 never finished: mostly a lucky quiet second let the work through.
So this may not be all that went wrong in that lab run, which has not been repeated.

## What it costs
After a hiccup on all machines at once, a failover is slower until the hiccup is forgotten, which takes eight times as long as it lasted.
The simulator has no shells, so the fixed timeouts of links and handshakes are not covered, nor is work that takes CPU in proportion to its size.
