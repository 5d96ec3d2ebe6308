# A short turn before each merge (not kept)

A [later try](the-path-of-a-claim.md#short-turns-slices-and-rounds) kept the throughput, and was adopted.

**The problem.** At full size, the five sites that missed their p99 had busy leaders that lost CPU to the hypervisor, and the wait for rights was mostly the longest leg.
A near claim meets its leader's store about five times. Each turn merges first, and nothing leaves a turn before its end.

**What we tried.** When a step is waiting, the store first takes a turn without it, for the seams and the parcel. We expected a busy leader's claims to take about half as long.

One site of 400 devices on own disks, 3,500 actions a second for 20 s, and three servers on two cores. The runs had eight cores to themselves, but the rest of the machine moved the times more than the change did.

| | busy loops on each core | cores busy, of 32 | a near claim's answer, p50, ms | tap to gate, p99, ms |
| --- | ---: | ---: | ---: | ---: |
| without | 0 | 10; 26 | 77; 98 | 172; 228 |
| with | 0 | 23 | 89 | 190 |
| without | 2 | 12; 29 | 134; 395 | 410; 1,252 |
| with | 2 | 30; 32 | 291; 623 | 643; 1,802 |

**The choice.** These runs show neither a gain nor a loss. The simulator's `starved_servers_keep_their_best_rate_when_offered_ten_times_as_much` failed with the change, so it was taken out.
It is the commit "Try a short turn for the seams before each merge", and deserves alternating runs on an idle machine.
