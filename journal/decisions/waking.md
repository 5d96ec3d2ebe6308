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
| When does a busy feed read? | After each step, and at the beat. The log seals what that brings at once. | A longer rest on its own clock makes every upload later. Reading 1 ms before the log's own timer was the commit "Wake a thread only for what a customer waits for": it wasted that millisecond and the timer's lateness. |
| How does a sale avoid waiting for a far batch? | A batch names all that its server holds, and an acknowledger that lacks a cause pulls it at once. | [Naming only what the acknowledger had confirmed](one-beat.md) made every grant from another server a beat later, to guard against a rare loss. |
| How long is a batch held back from far servers? | Until a bundle has one batch for each ten of them. | It was 20 ms, except beside the root's leader. Since stock scopes, far grants come from every region. |
| When is a till sent its own sales? | With a receipt, or as its heartbeat. | Exactly 500 ms after its last cut was often a write of its own. |

## Measured

Half the devices and rate of `peak.toml`, on all its six servers. Thread time and sleeps are a second's, for the mean server.

| | store | log | feed | syncs | CPU for a sale |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 158 ms, 598 | 87 ms, 948 | 76 ms, 539 | 18 ms, 344 | 1,200 µs |
| rounds, the heir, the feed's rest and the till's cut | 131 ms, 480 | 71 ms, 795 | 59 ms, 329 | 15 ms, 297 | 1,064 µs |

The rest was measured one run after another, with the servers on cores of their own. One binary's CPU moves by a tenth between such runs, and the later builds also have that hour's work on merging and on the books.

| | held rights, p50 / p99 | claimed, p50 / p99 | CPU for a sale | sleeps a second |
| --- | ---: | ---: | ---: | ---: |
| **Half of `peak.toml`, on three servers** | | | | |
| `04e259e`, starved 12% | 52.2 / 77.1 ms | 97 / 144 ms | 963 µs | 5,449 |
| before | 44.6 / 63.8 | 86 / 113 | 895 | 2,612 |
| reading 1 ms before the seal | 44.8 / 64.8 | 87 / 113 | 660 | 1,827 |
| sealing after the reading, and feeds that write without a task | 43.6 / 63.5 | 87 / 132 | 690 | 1,801 |
| **Drawn world 245263, cut to 1,200 devices and 25 s, with no faults** | | | | |
| before | 44.2 / 64.0 | 95 / 217 | 4,004 | 2,814 |
| all but the last change, and rounds that did not give way | 46.3 / 68.7 | 102 / 207 | 3,977 | 2,211 |
| rounds give way to cuts and parcels | 44.3 / 65.8 | 96 / 196 | 3,609 | 2,272 |
| sealing after the reading, and feeds that write without a task | 44.8 / 69.0 | 97 / 200 | 3,872 | 2,324 |

So the drawn world's far claims are about 20 ms sooner, and it is **hardly cheaper**: side by side, 3,772 µs became 3,610. The writes of unbundled batches took back some of the gain. Neither does the feeds' writing
show above the noise. Top-ups, trims and word of a grant were made riders afterwards, and that was not measured by itself.

**All of `peak.toml`'s fleet,** for 45 s after 100,000 past sales, with two cores for each server and disks in memory. One run each, on the same seed:

| | starved | held rights, p50 / p99 | claimed | worst site, p99 | CPU for a sale |
| --- | ---: | ---: | ---: | ---: | ---: |
| `04e259e` | 16.7% | 56.8 / 96.2 ms | 135 / 351 ms | 237 ms | 1,161 µs |
| `b6b9599` | 2.9% | 44.0 / 69.7 | 90 / 209 | **195** | **892** |
| the target | 5% | 45 / 70 | | 150 | 813 |

Two targets are missed. In 33 of the 45 seconds the p99 was under 125 ms. From 8 s to 15 s it was 146 to 312, all of it in waiting for rights, and the baseline had such a spell on real disks too. We did not find its cause.
A sale that claims from the other region spends 120 ms on the wire alone, so a p99 of 150 needs fewer than one such sale in a hundred.
Of a server's 517 ms a second, the store's thread had 269, the log's 107 and the feed 106. The last two are mostly the kernel's: in a profile, switching threads and writing to sockets were about half of each.

With real disks, an earlier pair gave 1,061 µs against 1,190. The tills' own syncs filled that disk, and they took 15 to 30 ms to answer, so the times say nothing: our p99 was 3.4 s, and the baseline's 0.4. The lab's proxy was 72 ms late in ours and 9 in the other, but we did not establish that this was why.

`saturate --rate 2000 --step-s 15 --against postgres`, on four cores and a real disk, gave 585 µs against PostgreSQL's 592 to 771 in its steps. It had been 642 against 577.

## What did not help, and what is left

- **Thirty servers, nearly idle** (400 devices): sleeps fell from 1,941 a second to 1,606, and CPU not at all, 236 ms a second against 238. Two thirds of it is the log's thread, which each far socket wakes. The lab's proxy was 50 to 70 ms late in both runs,
  so they say nothing of times. Reading far sockets only at the beat would save those wakes, but an acknowledger would then lack most far causes.
- **An idle server** sleeps 176 times a second where it slept 230, and costs the same: a fortieth of a core.
- **Overwriting a log's file instead of appending** took a sync from 430 to 510 µs down to 350, on ext4 without a journal. That is not worth a harder recovery.
- **The store's thread writing to peers itself** would spare the log's a wake for each such message. But the log could then wait for a lock that the store holds. Not built.
