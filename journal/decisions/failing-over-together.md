# A thousand devices fail over at once

**Problem.** One device leaves a dead server in a second. But in `faults.toml` the worst 5 s had a p99 of 3.6 s, when a server with 1,100 devices was cut off from the others. It had sent them away after
1.0 s, as it should. Tills then took up to 1.7 s more to have receipts, and gates another 0.9 s to have a cut.

**The profile,** in slices of 200 ms, showed two queues in a row. The neighbours each had one thread for handshakes, at about 2 ms apiece. Then their main threads were full for over half a second,
scanning: each till came with two shapes that nobody watched there, its rights and its stall's orders, and every gate's tiny scan of its rights waited behind those. That part grows all day, with the orders.

**Options.**

- *Scan for gates first.* Only reasoned about. A till's claims wait for its cuts too, and a sixth of sales are claims.
- *Watch every shape on all three hosts.* Only reasoned about. It triples the cost of every change, for a moment that seldom comes.
- *Keep the last seconds' changes of the whole server, and fill a new shape's recent changes from those.* Built, as `cuts/wake.rs`. A cut's rows are sorted and shared already, so keeping them costs a pointer each,
  and finding a shape's costs one binary search for each cut.

A 55 s workload that kills, pauses and then cuts off the busiest server, with 3,000 devices and disks in memory, one run each:

| worst 5 s, p99 | killed | paused | cut off |
| --- | --- | --- | --- |
| four threads for handshakes | 341 ms | 1,321 ms | 2,111 ms |
| and the wake | 372 ms | 1,162 ms | 1,594 ms |

**Wrong guess.** We first blamed the hedged attempts, thinking that the idle, cut-off server won each race and sent the device away again. It may, but the tills' receipts all came within the same 50 ms, which a race would not do.

**What is left.** A device stays where it failed over to, which is why that server had 1,100 and not 500. And the resumption of TLS sessions would save most of the remaining 0.6 s, at the price of a key that servers share.

## A server that only limps

Every timeout was for a server that had *stopped*. One with a slow link answered just inside all of them, and kept its devices for as long as the trouble lasted. No example workload has this fault, so we had not seen it.

A device cannot tell its server's slow link from its own, and shorter timeouts would have every device on bad Wi-Fi hopping between hosts. A server can tell: its batches wait for acknowledgement while its neighbours' don't.
So one that has been late for most of a second, beside a neighbour that is brisk, sends its devices away and stops leading (`lanes/limp.rs`). We thought of refusing them too, as an isolated server does,
but a device that can reach no other host would then be cut off by a mere delay.

`slow_link` on the busiest server or a seam's leader for 12 s, with 900 devices and disks in memory; p99 of the worst 5 s, one run each:

| added round trip | before | after |
| --- | --- | --- |
| 200 ms | 1,119 ms, throughout | 859 ms, for the first 2 s |
| 450 ms | 2,446 ms | 1,151 ms |
| 900 ms | 2,668 ms | 1,394 ms |
| 50 ms, and 10% loss | 4,055 ms | 1,635 ms |
| 3 s | 1,065 ms | 1,048 ms |

Before, the worst link was the least trouble.
