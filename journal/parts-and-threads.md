# The server's parts, and their threads

## The problem

One thread sealed, acknowledged, merged, decided and made cuts, and every part borrowed the others' state through one `Context`. So a long merge on one
server held up its acknowledgements, and with them its neighbours' sales. A profile of one region of `peak.toml` put only a sixth of a sale's CPU in merging,
and a third in two network threads that were woken for nearly every message.

All figures are from a 32-core virtual machine that was also compiling, with the servers' disks in memory. One binary's CPU for a sale moved by a third between runs.
So most comparisons ran their builds at the same time on the same cores. They are fit to choose by, not to quote.

## What we built

[The tour](../docs/tour/server.md) has the result: the log, the store and bulk are state machines that exchange mail, and feed threads own the devices' sockets.

| question | choice | why not the other |
| --- | --- | --- |
| Who decides when to seal? | The log. The store hands over a *parcel* at each turn, and a safe batch names its last one. | If the store waited for the beat, its parcel would race the log's own seals for other lanes' batches, and miss by a whole beat. |
| Who opens other lanes' batches? | The store. | If the log did, a scope that became hosted would miss the steps already in the queue, unless the two first agreed on it. And a follower's store has the time. |
| Who gives receipts? | The store, after its merge. | From the log they would come a few milliseconds sooner, which no gate would notice. They would no longer be backpressure, and would cost a second wake of every feed. |
| How does a replay end, when the cut moves between question and answer? | The log answers as far as the last batch that it has sent, and the answer has its place in the same queue. | Asking for a fixed cut would never catch up on a busy server. |
| Do sessions move to the feeds? | No. The feeds have sockets, TLS and encoding. | Checking an upload and making a cut both read the latest state. That needs a snapshot at each step, or a protocol of its own. It is the largest thing left undone. |
| How does the simulator vary them? | It stalls a part, which then reads all its mail. | Delaying each message apart would also reorder mail against the network, which one queue for each thread rules out. |

`Context` is gone from the log. Seams, sessions and control still share one, inside the store's part.

