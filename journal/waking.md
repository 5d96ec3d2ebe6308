# Waking only for what a customer waits for

**Problem.** A server at half of `peak.toml` went to sleep 2,600 times a second. Its log's thread cost 93 to 112 ms a second whatever the load. Counted by hand, one decision woke
17 threads on three servers, and one batch 10. Every seam had its own clock, and the feed had another.

All figures are from a 32-core virtual machine that was also compiling, with disks in memory, one run each. CPU is compared between runs that went side by side, whose times say nothing.

## How much is there to gain?

We first changed only three durations. Half of `peak.toml`, in two pairs:

| beat | between decisions | a feed's rest | CPU for a sale | sleeps a second, each server |
| ---: | ---: | ---: | ---: | ---: |
| 10 ms | 5 ms | 2 ms | 874 µs | 2,636 |
| 20 | 20 | 5 | 689 | 1,791 |
| 10 | 10 | 5 | 804 | 2,127 |
| 20 | 5 | 2 | 779 | 2,307 |

A beat of 20 ms would cost a sale from held rights nothing, since gates get only every second step. But a far claim waits for a seal three times, and drawn worlds have no 15 to 30 ms to spare. We kept 10.

## The choices

| question | choice | why not the other |
| --- | --- | --- |
| Should Raft's entries go in the lane log, and leave with the batch? | No. All seams decide in shared rounds, and only the leader's heir is hurried. | An entry that left with one batch could be emitted only in the next, so every claim would wait a whole beat and not half. That was reasoned, and not built. |
| Which voter is hurried? | The next in the order of succession, while it is near, healthy and not behind. | If it were whichever answers first, as for batches, the voter that stands first after a crash would often have the shorter log, and lose. |
| When does a busy feed read? | After each step, and 1 ms before each seal. | A longer rest on its own clock makes every upload later. |
| How does a sale avoid waiting for a far batch? | A batch names all that its server holds, and an acknowledger that lacks a cause pulls it at once. | [Naming only what the acknowledger had confirmed](one-beat.md) made every grant from another server a beat later, to guard against a rare loss. |
| How long is a batch held back from far servers? | Until a bundle has one batch for each ten of them. | It was 20 ms, except beside the root's leader. Since stock scopes, far grants come from every region. |
| When is a till sent its own sales? | With a receipt, or as its heartbeat. | Exactly 500 ms after its last cut was often a write of its own. |

## Measured

Half the devices and rate of `peak.toml`, on all its six servers. Thread time and sleeps are a second's, for the mean server.

| | store | log | feed | syncs | CPU for a sale |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 158 ms, 598 | 87 ms, 948 | 76 ms, 539 | 18 ms, 344 | 1,200 µs |
| rounds, the heir, the feed's rest and the till's cut | 131 ms, 480 | 71 ms, 795 | 59 ms, 329 | 15 ms, 297 | 1,064 µs |
