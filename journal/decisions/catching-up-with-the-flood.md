# A server must catch up faster than the fleet writes

**Problem.** In the first full-size run of `sellout.toml` (`813822c`, 50 machines), four servers were split off for 30 s. Every server logs every batch, and that was 17 MB/s. One of the four
never caught up. Two minutes later the floor passed it, and it copied its scopes afresh three times. Others were handed their seams back while they were still behind, so their sites' sales had no receipts.
Tap to gate at the worst site had a p99 of 102 s. No smaller run had shown this, since nine servers write about a tenth as much.

**Causes,** found by reading, since that run kept no figures on pulls.

| | before | now |
| --- | --- | --- |
| Whoever first answered a pull with "there is more" supplied all the rest. | It could be far away, with a neighbour idle. | A neighbour takes over. |
| A reply was 1 MiB, and there is one to a round trip. | That is 12 MB/s over the backbone, less than the fleet wrote. | A far reply is 4 MiB. |
| Missed batches enter the store [by credit](bulk-by-credit.md). | A batch counted in full, although nine tenths of the flood is for other hosts. | A batch lists its bytes by scope, and counts for what this server has to merge. |
| Each turn of the log worked out what every early batch lacked. | It did so even when no pull could be sent. | Only for a pull. |

That a server takes no lead while it is behind is part of [health](../../crates/log/README.md#the-lead-host-and-health).

**Measured** on 20 machines, with `sellout.toml` cut to 3,000 devices and 14,000 actions a second, and the same split. One run each, on the same machines and seed. The figure is the time until `batches_missing` fell from 72,000 to none, to the nearest 2 s.

| the four servers | 8 | 18 | 21 | 26 |
| --- | ---: | ---: | ---: | ---: |
| before | 32 s | 18 s | 12 s | 12 s |
| after | 20 s | 10 s | 14 s | 14 s |

So the slowest gained and the quickest did not. That world did not reproduce the endless lag, and the gain rests on one run. At [full size](../runs/sellout-at-full-size.md), with less than half the flood as well, all four caught up.

**Not built.** Keeping live batches on disk while the gap before them is fetched would let any rate of pulling converge, but writes each twice. Several replies in flight need a cursor at the supplier.
Sending a far server only the groups for its scopes would remove nine tenths of the problem, and [lost once](bodies-to-hosts.md) on other grounds.

**What we got wrong.** The size of a reply had a comment that it must exceed what the cluster writes in a round trip. Nobody did that sum again for the whole fleet.
