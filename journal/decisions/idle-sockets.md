# Idle sockets, and who leaves a full lobby

## The problem
A server let 2,048 callers be unidentified at once, for 10 s each, and left the rest in the system's queue. An attacker with 5,000 silent sockets at each server, renewed at
155 a second, kept a till and `seamline cluster revoke` out for the 30 s that they tried. The admin port had no limit at all, and idle sockets there used up the files of a
server, which then stopped and blamed its disk.

What makes it awkward is that the honest load looks like the attack. A site's 450 devices are behind one NAT, the lab's thousands are all on loopback, and they all call at once when a server fails.

## Options
These were reasoned about. Only the last was built.

| option | why not |
| --- | --- |
| A fixed number of places for each address | Small enough to stop an attacker, it slows a site behind one NAT. Large enough for the lab, it stops nobody. |
| A shorter time limit | Multiplies the attacker's cost by a small number, and loses devices on bad links. |
| Stop accepting while full | That was the fault: the system's queue is first come, first served, and cannot tell addresses apart. |
| Drop those that have sent nothing first | The attacker sends one byte. |
| Always drop the oldest | A crowd that is larger than the lobby ends its own handshakes just before they finish. |
| **The address with the most places loses its oldest** | Chosen. It is fair queueing's longest-queue drop, so there is no share to configure. |

Within one address there is nothing to tell callers apart by, so a caller keeps its place for 3 s against its own address, and newcomers are turned away meanwhile. Every
handshake that takes less then finishes, however large the crowd.

The admin port and the gateway use the same lobby. A connection there leaves it when a request shows a secret, or a stream of changes behind a proxy would be the oldest stranger of the largest address.

## What it costs, and what is left
- Turning a caller away is quick, so an attacker that redials at once is now a flood, where it used to wait. Accepting therefore moved to the handshakes' threads.
- An attacker behind a site's own NAT, or one with more addresses than the lobby has places, competes with honest devices on equal terms. Peers have kept places for that case.
