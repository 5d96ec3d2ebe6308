# A rush on one machine

## The problem

`flash.toml` missed every line but two. Winners waited 470 to 630 ms, losers 220 to 360, other sales' p99 rose by a second, and a quarter or more of refusals were false. We had put it all down to
[a full machine](../decisions/one-sync-for-a-sale.md#what-is-left-of-a-rush). That was one cause of three. The figures here are single runs of a shorter copy, with disks in memory and other work on the machine.
[The alternating runs](benchmarks-before-0.1.0.md) are what counts.

## The lab's network was late

In the rush a receipt took 140 ms instead of 31, although no server was near its limit. A receipt crosses the lab's proxy nine times, and each time the proxy waited for a core. Devices ran at a tenth of its weight, but
there were several of them ready on every core. No real network waits for handhelds' processors, so this was an error of measurement, and **curing it is no gain of the store's.**

| devices run at | receipt, p50 | winners' p99 | losers' p99 | rise for others | false refusals |
| --- | ---: | ---: | ---: | ---: | ---: |
| nice 10, as before | 130 ms | 432 | 167 | 502 | 17% |
| **nice 19** | 42 | 329 | 78 | 160 | 0 |
| nice 19, `SCHED_BATCH` | 47 | 339 | 87 | 204 | 0 |
| `SCHED_IDLE` | 52 | 386 | 249 | 1,325 | 0 |

With `SCHED_IDLE`, any other work on the machine starves them. The last three rows also have address randomisation off, as below.

The false refusals had puzzled us, since every seat sold in the first second. But some 20 of them are refunded each second. While reselling one took 400 ms, there was always another on its way, so the section was never sold out.

## Far losers waited for refunded seats

Even in the small rush, on an idle machine, losers' p99 was 107 to 111 ms. Each refunded seat showed as free at every desk, each sent a claim, and the far ones waited 80 ms to lose.

- *Refuse at once, and claim on behalf of the next customer.* Rights belong to a device, and the desk cannot know which comes next. Not built.
- *Back off after losing.* Each desk's next probe is itself more than one loser in a hundred, at 60 requests a second. Not built.
- *Every desk with a crowd lets a seat stay free for its own round trip.* Losers 30 and 34 ms, but resales were slower near the seam too, and false refusals were 0 and 2.3%.
- **Only far desks do.** (Since [replaced by credit](../decisions/three-answers.md).) Losers 32 to 35 ms, and false refusals 0, 0, 0 and 0.7%, where they had been 0.3 and 1.2%.

The price is fairness: while there is a crowd near the seam, far customers get no refunded seats. They seldom won that race before.

**A far desk could think itself near.** We timed a round trip from the claim's last sending, and kept the quickest. So an answer that came just after a resend switched all this off for the whole rush: six test desks then forwarded
30 to 36 claims for one refunded seat, and not none. It is now timed from when the desk took the claim (`be6caea`). Ignoring resent claims was only reasoned about. We did not measure the change by itself, and it [may have raised false refusals](full-size-again.md#a-fourth-run-without-the-collapse).

## What a refused request costs a till

About 330 µs, spread over 700 functions on 440 pages of code, none above 4%. Each change ran beside the plain build, at the same time:

| | a till's CPU | |
| --- | ---: | --- |
| the C library's allocator | 1% more | |
| the driver reads and writes its connection itself | 4% less | kept: it is also simpler |
| the hot functions linked side by side | 12% less | not kept: the list of symbols goes stale with every change |
| no address randomisation | 9 to 13% less | kept, in the lab only. Processes then share a core's branch predictions. A real handheld gains nothing. |
| link-time optimisation: thin; fat; fat and for size | 15; 20; 17% less | **fat is kept.** Servers also use 9% less. |

The last row's plain build was incremental, and the others were of one code unit, both of which flatter it. What we kept, against an ordinary build, is 13% less for a till and 7% for a server.
We had turned that down for its minutes of linking. The demo and the tests now switch it off, since it would cost them 50 minutes of CPU. We expected Cargo to share RocksDB between the two settings. It does not.

We considered making the requests from a few web shops instead of from every till. It would cost a tenth as much, and would be an easier workload, not a faster store.
