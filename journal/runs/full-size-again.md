# Full size, to a verdict

**It kept the promises and the rate, and missed five of its eleven targets.** [The first run](full-size.md) had to be stopped.

`workloads/brightwater.toml`, unreduced, at `56a832f`, once. It ran on 38 virtual machines of 8 cores, with 474 devices on each and a server on 30 of them. Set-up took 241 s, the final reads 215 s, and
`seamline-lab merge` 9.5 minutes and 10 GB. From outside, the median machine was at 67% of its CPU and 13 to 16% of its 32 GB, and the busiest at 74% of its CPU. Each server used about one core.

| | measured | target |
| --- | ---: | ---: |
| violations; leaked units | 0; 0 | 0 |
| edits a second | 61,819 | 60,000 |
| flash: sold; winners' p99 | all; 393 ms | all; 500 ms |
| metadata for a group | 17.9 bytes | 32 |
| tap to gate, p50; p99, at the worst site | 217 ms; **2.0 s** | 250 ms |
| the same while a server fails | **2.7 s** | 2 s |
| flash: losers' p99 | **141 ms** | 100 ms |
| false refusals: in trade; in the flash sale | **5.0%; 12.6%** | 1% |
| offline fill | **65%** | 95% |

The rise in bystanders' p99 was negative, and so says nothing: the slow minutes came later.

## What made the difference

We expected to have to keep the root's loans on its voters. The profile did not ask for it: applying all batches was 16% of a server's CPU. These changes were made instead, and not measured one by one.

- **A set of units is one array.** A recall leaves a best-seller's free units in thousands of ranges, and each grant rebuilt them as a tree.
- **["Sold out" is said](../decisions/selling-out.md),** so tills stop asking.
- **One late batch no longer starts 29 pulls,** each answered with the same batches. Decoding those was 6% of a server's CPU.

## The misses

- **The worst site.** Its servers' machines lost several times as much CPU to the hypervisor as most, and fell behind in the last 100 s. A typical site had a p50 of 70 ms and a p99 of 320 to 550 ms.
  That is still a miss. A claim on the root takes 250 ms from a far region, and once an item's slices are gathered all its claims go there. We reasoned about dealing such an item to the end,
  and estimated that over 1% of sales would still reach the root. It was not built.
- **Every server stopped for 120 ms about every 15 s,** to move a [layer's](../../crates/store/src/storage/layer.rs) heap. That is fixed, and not yet measured at this size.
- **Losers.** Each refunded seat parked every claim for a round trip. A desk now parks no more than there are seats. Not yet measured at this size either.
- **False refusals.** Nine in ten of those in trade came while two sites were cut off with best-sellers' last units, which were then rightly "held by others". We think that the lab misses a grant
  that was on its way to such a till, since it asks the till what it holds. One such unit makes every refusal of the item false. We did not prove that, or change the lab.
- **Offline fill.** That record was not kept, so we ran a tenth of it on one machine: a tenth of the devices, rate and stock, at the same 40 sites. Fill was 81%. Sorting each offline sale by its scarcest line, as of the
  moment that the sites were cut off:

  | the item | sales | filled |
  | --- | ---: | ---: |
  | would last the fleet over 6 minutes | 1,935 | 100% |
  | would last 90 s to 6 minutes | 655 | 93% |
  | had replaced a sold-out one, and was never prepared for | 376 | 67% |
  | would sell out during the 90 s outage | 672 | 20% |

  So most of the miss is items in their last minute and a half, whose rights the policy recalls, or never lends, so that connected customers are not refused. It is the trade between this figure and false
  refusals, and we have tried [other policies](../decisions/grant-policy.md) only at a small size.

## A later run failed in its set-up

One with those two fixes ended after 75 s of making past sales. A loader was told 20 times that a seat of the root, which nobody else wanted, was held by others. Past sales had all but stopped
for half a minute, as they also had in the run above. We think that the root's seam fell more than 5 s behind, granted the seat after the loader had given up, and that the return
then waited behind the loader's paced backlog. A leader still does not drop a claim that is older than its customer's patience. That is the next thing to build.

## Smaller runs on several machines

One run each, at `b97a9ea`.

| | machines | tap to gate, p99 | false refusals | flash: winners; losers; rise | verdict |
| --- | ---: | ---: | ---: | ---: | --- |
| `peak.toml` | 8 | 226 ms | 0.92% | | **12 units leaked** |
| `peak.toml`, seed 6 | 8 | 291 ms | 0 | | passed |
| `flash.toml` | 19 | 189 ms | 0.39% | 281; 138; 42 ms | passed |

The leaked units were three top-ups, granted by the root to a loader that had ended its shift and gone. The likely cause is a slow slice: the desk passed each claim on to the root, and both granted it.
A top-up is no longer passed on for slowness. A customer's claim still is, so the same could happen to a device that is put away just after a sale. No test reproduces either. (Since [fixed](../decisions/claims-that-outlive.md).)

At one server's share of a flash sale, 8,350 requests a second, its main thread used 22% of a core.

## A third run, which was worse

`brightwater.toml`, unreduced, at `c094b5e`, once, on 38 machines as before. From outside, the median machine was at 64% of its CPU and 14% of its memory, and the busiest at 81%.
No promise was broken, and no unit leaked. But **one region fell two minutes behind**: the worst site's p99 was 115 s. [The benchmarks](benchmarks-before-0.1.0.md#at-full-size) have the other figures.

The servers' logs tell some of it. The busiest server was killed at 170 s, and its two neighbours took its devices. When it came back at 210 s they also fed its catch-up, which took 37 s, and from then on they logged five to nine
slow turns a second. At the very second that it began to serve, **both found themselves limping beside it, and sent their devices away.** It was brisk only because it had none.
Its last slow turns came two minutes later, which is the p99.

We have not proved that this was the cause, and have changed nothing, since we could not measure a change at this size. The next things to try are to count a neighbour as brisk only once it has served for a while, and to send away
only a share of the devices at a time. The order in which a device tries hosts also changed between the two runs (`b98517b`).

A profile of the main thread of one of those two, at 100% of a core, was flat: allocation 14%, the kernel 15%, RocksDB's reads about 10%, and encoding about 6%. Every server's main thread was above 60% by then, so this size leaves
too little slack on cores that are shared with 474 devices.

False refusals in trade were still 5.3%, although the lab now counts grants on their way as stranded, and [the model](../decisions/rations.md) said 0.5%. We did not separate those that the collapse caused.
Past sales again all but stopped for half a minute of the set-up, so dropping stale claims was not the cure for that.

## A fourth run, without the collapse

At `26a1245`, once, on 38 machines as before, after [the changes for a busy server](../decisions/a-busy-server.md). From outside, the median machine was at 68% of its CPU and 15% of its memory, and the busiest at 80%.
The killed server caught up in 23 s. Nobody stood aside, and two servers each shed a third of their devices once. The rate, the fault window (1.6 s) and false refusals in trade (0.8%) now meet their targets. [The rest](benchmarks-before-0.1.0.md#at-full-size) do not.

- **The worst site's p99 was 3.8 s.** Five servers logged 150 to 600 slow turns each, and the other 25 at most 43. In one sample of 10 s, main threads were at 33 to 85% of a core, and the hypervisor took up to 4.6 of a machine's 8 cores.
  Four of those five were the busiest main threads, and the fifth was on that machine. Scans, which involve no seam, were as late (3.0 s), so this is a lack of CPU and not the policy. The busiest thread's profile was flat again:
  allocation 15%, the kernel 11%, comparing and copying 9%, and decoding, merging and encoding sets of units 8%. With enough CPU the p99 would still be [a trip to the root](../decisions/rations.md).
- **False refusals in the flash sale were 46%,** where the runs before had 12.5%. By the second, they were 70% in ten of the rush's fifteen seconds and none in the other five. Seventy in a hundred ask for any seat, and all were told "held by others".
  So it is all or nothing: whether the next 5 s have one moment with no refunded seat on its way to a new owner. We don't know whether the rise is chance, or the price of far desks now [leaving such seats](a-rush-on-one-machine.md) more reliably (`be6caea`).
- **In trade** they have the same cause. Most came in the first 20 s, as the best-sellers ran out. The worst item then had 79 refunded units in flight, and those that we looked at were sold again 0.2 to 0.4 s later.

Past sales still all but stop for 40 s of the set-up, and we have not found out why.
