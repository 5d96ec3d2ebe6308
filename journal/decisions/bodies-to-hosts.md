# Bodies to hosts only

## The problem
Every server receives and logs every batch, so that part of its work grows with the whole cluster's load. The rival design sends a server only the header of a batch
that has nothing for it, and floods only while some server is away.

## What we built
Commit ab0c318, removed in 98c1a76. A bundled batch went without its body to a peer that hosted none of its scopes, if a peer in the sender's circle had
acknowledged it and every server was present. A host refused a batch with no body, and pulled it elsewhere.

`seamline-lab saturate --servers 18 --sites 18 --clients 144 --items 1000 --step-s 8`, both builds at once on the same 20 cores of a busy machine, one run each:

| | every body | hosts only |
| --- | --- | --- |
| CPU per sale at 3,600 sales/s | 1,607 us | 1,623 us |
| at 14,000 sales/s | 539 us | 546 us |
| tap-to-gate p99 | 56 and 63 ms | 58 and 61 ms |
| one server's lane log, part of the way through | 14.7 and 32.5 MB | 8.2 and 16.1 MB |
| simulator, with faults: seeds that failed for want of a body | none | 11 of 2,000 |

For the simulator, every circle of three was made to bundle, so that bodies were left out often. In ten seeds a server came to need a body that its log lacked, and
stopped. In one, two servers that could reach each other did not show a sale. Each side also had two double sales. Those that we traced followed an operator's forcing
of a seam, and had nothing to do with bodies. We did not run the rival under the lab's faults.

## The choice
Every body goes to every server. The rival halves the log and saves no CPU. A batch costs a non-host its message and its header, not its bytes, and a busy batch
often has some group for the root, which everyone hosts. The failures could be mended: fetch bodies on becoming a host, and pull only from those who have them.
But that gives up the rule that anyone who has a batch can supply all its causes, for a resource that is not short.

What did pay was to send [fewer messages, and to decode only the groups that matter](../runs/server-cost.md). If bandwidth between regions becomes the limit, try this again
with bodies split by scope.
