# Sparing far servers

## The problem

At 2,930 sales a second, a sale cost thirty servers 2.9 ms of CPU and 31 kB of writes, and three servers 0.65 ms and 4 kB. The limits are 2.0 ms and 13 kB.
The sales themselves were 8% of that CPU. A third was there in an idle fleet, and the rest was each server taking, decompressing and writing three times every batch of every other.
The floor for a design that floods is one header and body in each of thirty logs, about 6 kB, and one read and write for each peer and tick.

## Copies

[Every server copied every batch](every-server-copies.md), because [K6](../bugs/k6-one-site-had-the-copies.md) and [operator-1](../bugs/operator-1-given-up-batches.md) had shown what a missing copy costs. The safe rule is to leave a copy out only if two other disks have one.

| option | verdict |
| --- | --- |
| Copy only near batches. | 31 kB became 13 in a prototype, and both bugs came back. |
| The sender marks a batch that is on two lane logs. | Those are no copies. K6 is the case in which every lane log has rotted. |
| The sender holds its bundle until two copies are synced, and marks it. | Reasoned only. A copy is durable 30 to 200 ms after the seal, and a far grant would wait that long for its causes. |
| Write far copies late, if no mark has come by then. | Reasoned only. That works for the state. The seams' log is synced with each decision, which must have its whole past. |
| **The batch travels as before, and the word follows. The receiver puts off *naming* the batch until it has that word.** | Chosen. Safety is one test when a batch is merged, and the waiting is only there to make it pass. |

Naming far batches once a tick also shortens every header, and a sale no longer comes after far batches that its acknowledger may lack.

**What it costs.** An idle seam log writes and syncs up to five records a second, unless its disk is slow. A damaged lane log needs a peer for most far batches. If a batch rots in every lane log *and* its circle loses its copies, in both its states and its seams' logs, nobody has it.
A batch for a far scope makes its receivers name its circle's latest batches early, and copy them. So the gain is smaller where much trade crosses regions. In a world of nine servers with the target's mix, 8% of the batches with groups were such.

## Decompression

We had meant to decompress a batch only when the store needs it. But a chain can be read only whole, so one grant would cost up to 4 MiB of catching up, on the thread that acknowledges. A batch for the root or for a far scope is therefore compressed alone, at about twice the size, and only a scope's hosts follow its lanes.

## Idle peers, and bundles

Each gossip cost about 200 µs at its two ends, mostly for trees of thirty lanes that were cloned, compared and freed. A frontier is now a sorted list, with the same bytes.
Strangers get four gossips a second and not ten, and two pulses and not four. A silence counts from the last gossip, so a death is noticed no later. A live stranger may now stall for 0.7 s, and not 0.9, before it seems absent.

Sending far bundles only with the tick had been tried, and gained under a tenth while it doubled the p99 in one run of three: batches named far causes that others lacked. With late naming nothing waits for them, so that is now the rule, except towards regions that share a scope, and after a batch for a far scope.
Hurrying only the region that such a batch is for was not built. That region's next grant would come after batches that a third region lacks.

## Overload

After a stall of 40 ms a server sent each batch at once to all 29 peers and asked each to sync, and after 8 ms it asked its second neighbour. Thirty starved servers made 3.2 to 3.8 syncs for each batch, against 2.0.
Asking again is now rationed to one batch in eight, with eight in hand. In the simulator, with acknowledgements 60 ms late, a batch takes at most 0.25 more syncs than a prompt one. With no ration, and still only one outsider asked, it took 2.6 against 2.1.
The price is that a neighbour's death just after a run of late batches goes unhedged for eight more batches, or until the other neighbour's next gossip.

## Measured

`seamline-lab saturate --cores 0-8 --scratch /dev/shm --servers 30 --sites 30 --clients 60 --items 100 --rate 3000 --step-s 17 --seed 5`, with the servers' counters and files read 15 s apart. The builds took turns on an idle AMD EPYC with 32 virtual cores, without LTO.
The later one is `2d2e0e13` but for a rebase, so it also has far hosts and hurried sales, which add work. No change was timed by itself.

| thirty servers | `2eb13f9b` | after | limit |
| --- | ---: | ---: | ---: |
| written for each sale, kB | 33.4; 32.6; 33.0 | 10.6; 10.5; 10.6 | 13 |
| of that in lane logs | 9.9; 9.8; 9.8 | 6.9; 6.9; 7.0 | |
| CPU for each sale, ms | 2.75; 2.67; 2.93 | **2.24; 2.49; 2.31** | 2.0 |
| of that in the logs' threads | 1.62; 1.62; 1.74 | 1.26; 1.38; 1.29 | |
| batches a second | 2,742; 2,763; 2,645 | 3,051; 3,007; 3,041 | |
| pulls a second | 178; 164; 207 | 17; 26; 22 | |
| tap to gate, p99, ms | 81; 79; 99 | 70; 71; 70 | |

**The limit on CPU is missed.** Threads still sleep 49,000 times a second, as often as before, and there is a batch for each sale. A beat of 20 ms saved 12% by itself on the earlier build, and was not adopted, since a far claim waits for it.

## Three servers

The aim was three times PostgreSQL's sales for each CPU-second, and **that is missed too**. In the same runs, `saturate --cores 0-3 --rate 14000 --step-s 10 --seed 5`:

| | `2eb13f9b` | after |
| --- | ---: | ---: |
| CPU for each sale, µs | 232; 226; 228 | **263; 237; 258** |
| tap to gate, p99, ms | 144; 203; 214 | 925; 173; 579 |
| PostgreSQL's CPU for each sale, offered 6,000 a second for 4 s, µs | | 659; 528; 528 |
| the ratio of those | | 2.5; 2.2; 2.0 |

That is no full search. Offered the same 6,000, Seamline took 493 to 501 µs. The later build is dearer, and we did not find which of its changes is why. Of those above, only the frontier and the ration of hedges act on three servers.

The profile at 12,000 a second is flat. Merging has 17% of all samples, putting its rows in a layer 7, filing and flushing 10, decoding groups 7, checking uploads 6, seams 8, and the feed 22, most of it in the kernel. Two changes were kept, and neither shows above the noise:
a full layer's memory is used again, which page faults of about 2% called for, and the bounds of its bins lie together, which took an insertion from 351, 424 and 394 ns to 343, 323 and 286.

## Wrong guesses

- That writing copies early is free. With syncs of 6 s, a decision waited for that sync and then for its own, and a scene of pending sales failed. A slow seam disk now writes nothing early.
- That a stranger's restart needs no care. It heard the far regions a round trip later than before, so its first question now counts as news of it.
- That deferring far batches would leave the other fail points in sight. `sale-waits-for-far-batch` survived until its scene had far batches with news in them.
