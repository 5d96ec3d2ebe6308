# The server's parts, and their threads

## The problem

One thread sealed, acknowledged, merged, decided and made cuts, and every part borrowed the others' state through one `Context`. So a long merge on one
server held up its acknowledgements, and with them its neighbours' sales. A profile of one region of `peak.toml` put only a sixth of a sale's CPU in merging,
and a third in two network threads that were woken for nearly every message.

All figures are from a 32-core virtual machine that was also compiling, with the servers' disks in memory. One binary's CPU for a sale moved by a third between runs.
So most comparisons ran their builds at the same time on the same cores. They are fit to choose by, not to quote.

## What we built

[The tour](../../crates/server/README.md) has the result: the log, the store and bulk are state machines that exchange mail, and feed threads own the devices' sockets.

| question | choice | why not the other |
| --- | --- | --- |
| Who decides when to seal? | The log. The store hands over a *parcel* at each turn, and a safe batch names its last one. | If the store waited for the beat, its parcel would race the log's own seals for other lanes' batches, and miss by a whole beat. |
| Who opens other lanes' batches? | The store. | If the log did, a scope that became hosted would miss the steps already in the queue, unless the two first agreed on it. And a follower's store has the time. |
| Who gives receipts? | The store, after its merge. | From the log they would come a few milliseconds sooner, which no gate would notice. They would no longer be backpressure, and would cost a second wake of every feed. |
| How does a replay end, when the cut moves between question and answer? | The log answers as far as the last batch that it has sent, and the answer has its place in the same queue. | Asking for a fixed cut would never catch up on a busy server. |
| Do sessions move to the feeds? | No. The feeds have sockets, TLS and encoding. | Checking an upload and making a cut both read the latest state. That needs a snapshot at each step, or a protocol of its own. It is the largest thing left undone. |
| How does the simulator vary them? | It stalls a part, which then reads all its mail. | Delaying each message apart would also reorder mail against the network, which one queue for each thread rules out. |

`Context` is gone from the log. Seams, sessions and control [left it later](server-crates.md).

## What it bought

The baseline is `04e259e`. The later builds also have [credit](bulk-by-credit.md), and the last has the new sharing rule and a lead host for each site too. So no row shows the parts alone. All are single runs, without LTO.

| | baseline | later build | |
| --- | ---: | ---: | --- |
| `saturate --sites 1 --rate 4000`, CPU for a sale, side by side | 405 us | 420 us; 403 us | the log and feeds; then bulk and the layer's bins too |
| the same runs, context switches a second in all three servers | 10,500 | 7,400; 7,000 | |
| `saturate --sites 1 --rate 20000` on six cores, one after another | 12,609/s at 276 us | 15,630/s at 241 us | the parts, credit and the sharing rule |
| the same, on another seed | 14,662/s at 229 us | 17,069/s at 193 us | with the lead host |
| half of `peak.toml`, CPU for a sale, one after the other | 1,008 us | 799 us | with the lead host. Both runs' servers were starved for a tenth of the time. |

`saturate --against postgres` on four cores, with the last of those builds:

| | Seamline | PostgreSQL 15 | sales for each CPU-second |
| --- | ---: | ---: | ---: |
| saturated, `--step-s 10` | 16,345/s at 214 us | 10,435/s at 292 us | **1.36 times** |
| `--rate 2000 --step-s 15` | 642 us | 577 us | **0.90 times** |

We had aimed at 0.7 of the baseline's CPU, 30,000 sales a second at one site, and 2.2 times PostgreSQL, and met none. **Threads bought isolation, and no CPU.** The wakes that the feeds save
are partly spent again: a log that is never late syncs twice as often. And a feed's cost turned out to follow its writes, each of which the kernel delivers at once on loopback, and not its wakes.

One site is still bound by the store's thread. A profile of it at a seam's leader, under overload:

| | share |
| --- | ---: |
| merging | 41% |
| of that, reading the rows that are about to change, most of which are new | 21% |
| of that, writing to the layer | 7% |
| the seam's decisions | 22% |
| noting who watches what | 6% |
| opening other lanes' batches | 5% |
| the allocator, mostly waiting for memory, within all of those | 13% |

Twice the rate needs the seams on a thread of their own, and a merge that does not read new rows. That a ticket's key carries its writer's stamp is no proof that the row is new, since
a dishonest device may write it first, and every host must then merge the same. [What came of that](a-hot-site.md).

## What did not help

- **Admitting the next work before a merge**, so that the log would seal it meanwhile. One overloaded run had left the store half idle, but its servers were short of cores. With cores, it gave 16,122 sales a second against 17,069 without.
  It is the commit "Admit the next work before a merge", and a later one takes it back.
- **Huge pages for the allocator:** 276 us against 285, side by side. Not worth unsafe code.
- **Keeping a layer's order in bins, and writing a step from one buffer,** are in, but neither shows above the noise. The profile is flat, and most of it is cache misses.

## What we broke

The new timing exposed a deadlock after damage to every log. Once one server had skipped a lost batch, it claimed to hold it. A server whose own log had that gap, and whose state was behind too, then
waited for it for ever, and would not copy either. A peer's state may now [stand in](../../crates/log/src/salvage.rs) whenever it has what the gap hides.

Another case was seen in one of 200 seeds of the outage theme. A server's disk is wiped, and its last empty batch rots in both other logs before any state has named it.
A device that was shown that cut waited for ever. Checkpoints now [keep such batches](damaged-logs.md#the-last-empty-batch).
