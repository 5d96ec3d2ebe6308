# Bytes follow the sale

**The problem.** With 30 servers a sale cost 78 kB of writes and 15.6 kB on links at 0.1.0, and 65 and 18.7 at `87cbd66b`. The targets are 25 and 8, which is 833 and 270 bytes for each server.

## Where the bytes went

From the lane log of six servers at the full fleet's rate for each, a sale comes with 935 bytes of groups: its own, its seam's decisions, and scans. Compressed batch by batch that is 448.
The rest of this table is worked out for 30 servers and 3.3 sales a batch.

| for each sale, at each server | bytes | times written, before | now |
| --- | ---: | ---: | ---: |
| bodies | 450 to 550, and now under half | 3 | 1.2 |
| headers in the log, at 12 bytes a cause | 100 | 3 | 1.2 |
| syncs: each writes its last page again, measured at 4.1 kB on ext4 with no journal | 150 | 1 | 1 |
| rows, their compaction, and decisions, on 3 servers of 30 | about 200 | 1 | 1 |

We had guessed that a far server's syncs mattered as much as compression. It already syncs others' batches only with its own, or once a tick. A file system's journal adds more for each sync, which we have not measured.

## Compression

The same recorded batches, in bytes for each sale, and the sealer's time.

| | level 1 | level 3 | level 7 | level 9 | level 16 |
| --- | ---: | ---: | ---: | ---: | ---: |
| each batch alone | 448 | | | | |
| six batches at a time | 370 | | | | |
| a stream for each lane, begun afresh every 128 KiB | 330 | 308 | 289 | 285 | 267 |
| every 512 KiB | 296 | 266 | 240 | 240 | 220 |
| every 2 MiB | 288 | 239 | **209** | 209 | 187 |
| µs a sale | 7 | 8 | 21 | 26 | 362 |

Most of the gain is in having seen each till and grant before, so it takes seconds of history. On a longer sample, 4 MiB saved 4% more than 2, and 16 MiB another 2%. Turning the keys' hexadecimal ids back into bytes saved 3%, and was not built.

| design, on paper unless chosen | why not |
| --- | --- |
| A stream for each connection, and logs as before | Every receiver compresses every batch again for its disk, and logs do not shrink. |
| Logs compressed in blocks of many batches | The same work, and one bad bit loses a block. |
| Two encodings: neighbours get a batch alone, and far servers chained | A neighbour could not supply what a far server had missed without breaking its chain. |
| A floor only at the ends of chains | It would not be causally whole, and a dead lane could not end at it. |
| [Bodies only to hosts](bodies-to-hosts.md) | It saves far more, but whoever has a batch could no longer supply its past. |
| **[Chains](../../crates/log/README.md#chains): one encoding everywhere** | Chosen. A log takes a batch only if it can read it, and any batch can be sent with its chain so far. |

## The second copy

A chained batch is copied, into the state and the seams' log, only by its server and those that host a site with that. The tests of [limits-4](../bugs/limits-4-damaged-logs.md) and [escrow-4](../bugs/escrow-4-seam-waits-for-a-force.md) pass unchanged.
But they have two sites at most. Three more rules were needed, for [scenes with three](../../testing/sim/src/scenes/chains.rs):

- Each site gives back only its own lanes, so it waits longer for the others' before it gives a cause up.
- A log that skips to the floor has lost the start of each chain, and takes that from the copies, which therefore keep it.
- A far state may be alone in having merged a batch. So idle seams write their copies within two ticks, and not after 256 KiB.

**What is weaker.** In a cluster of six or more, a batch can be in a far server's checkpoint, or in the past of its decision, for up to 0.1 s before its own site has a second copy. If all crash just then, *and* every log that has the batch is damaged there, nobody can give it back.
The same holds if every log is damaged there and its site's three copies are lost too. That is `ServerCannotCatchUp` or `SeamStalled`.

Clusters of up to five do not chain. They have few logs, and their cost is CPU. The simulator's worlds of six and seven servers cover chains, and we also ran it with chains forced on in all.

## Measured

One run each, without LTO, on a busy machine, so only the bytes count. The first two are from before scopes were interned on the wire, and before messages other than gossip were compressed there.

| | written for each sale, kB | on links, kB | metadata for each group |
| --- | --- | --- | --- |
| 30 servers, 2,000 sales a second, a real disk, starved | 67.5 → 23.8 | 18.9 → 10.4 | 27.6 → 22.8 |
| 30 servers, 220 sales a second, in memory | 169 → 92 | 47 → 21 | 64.5 → 39.2 |
| 30 servers, 720 sales a second, in memory | 60 | 12.1 | 33.6 |
| 9 servers, 2,500 sales a second, in memory, a region cut off for 60 s | 14.6 → 4.7 | 4.3 → 1.9 | 20.2 → 19.0 |

That region was level after 2.6 s, where it had taken 3.4. Its logs grew by 200 bytes for each sale, and its states by 460 for each sale that they host.
With 30 servers, longer headers and six times the tills on each, we expect about 430 bytes in all, or 90 GB in four hours of peak trade. The log's index would by then take 0.8 GB of memory, and a start reads the whole log.

**CPU did not clearly fall.** It was 1,479 µs a sale against 1,601 in that run. With six starved servers it was 1,446, 1,365 and 1,284 against 1,572, 1,308 and 1,155, and their p99 was about twice as long, in all three pairs.
The later builds had other changes too, and the machine was full, so the cause is not known. Every server now decompresses every batch, and the sealer works harder.

**Metadata still passes 32 bytes in a nearly idle fleet.** A header is now two bits a lane, which is about its entropy, but there are two or three batches for each group, and a group's own dots count 19.
Leaving out causes that others imply would not help, since the changes add up to the same. It would take fewer empty batches.
