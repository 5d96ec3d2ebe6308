# starved-1: top-ups stopped a returning site's longest backlogs for as long as it traded

## Evidence
A full-size run of `workloads/season.toml`, on 30 servers, had a p99 of 19 s from tap to gate. Some sales that were tapped from second 250 on had no receipt until 301.5, just after all traffic stopped. Nothing was lost.

They were site23's. That site had been cut off from second 130 to 220, and 250 is only where the lab's allowance for a backlog ends. Its busiest devices had receipts 9 to 18 s apart, and about 1,700 came after trade had stopped.
Its leader, server 12, was fairly well. The hypervisor stole 24% and 52% of the CPU of its other two hosts. The other site that was cut off drained.

## Cause
Uploads and restocking draw on one credit, shortest first. A neighbour's pressure lowers that credit, whatever the pressure is from. At its floor it is 0.5 ms, or four top-ups.
A top-up is shorter than any backlog, and a site that trades never stops asking for them. Once they fill the credit, a backlog has only the one turn in eight that goes round, and that round includes every till's line of restocking. A turn is 16 groups.

That this is what happened on server 12 is inferred, since we did not see its queue. But two smaller cases show the same:
- The credit alone, at its floor, with 300 tills that keep asking (`credit/tests.rs`). Two backlogs had 42 turns in 30 s.
- The lab, with one site of 350 devices and 900 actions a second, 50,000 items with `stock = [100, 3000]`, cut off from second 5 to 45 of 100. From second 30 both followers share one core with 14 busy loops. The worst wait fell by a second each second, until traffic stopped.

## Fix
Uploads may always have half of the credit under way, whatever restocking has. Those turns go shortest first too, with a round of their own. So bulk can reach about one and a half credits, and the pressure still moves the credit.
In the first case, all 120 turns now take at most 7.2 s, while at least three top-ups go in for each. The lab's figures are one run each, on eight cores of a busy machine:

| | seed 61, before | after | seed 7342, before | after |
| --- | ---: | ---: | ---: | ---: |
| p99 from tap to gate | 8.8 s | 1.2 s | 8.1 s | 0.32 s |
| the same, for taps 30 s after the return | 26.3 s | 7.1 s | 25.3 s | 1.3 s |
| p99 from tap to answer | 0.40 s | 0.64 s | 0.56 s | 0.43 s |
| sales confirmed | 42,432 | 42,087 | 39,754 | 39,588 |

[A second run at full size](../runs/full-size-on-own-disks.md#again-with-a-share-for-backlogs) had no such stall, but those servers were not starved in it.

## Wrong guesses
- That the site was one whose leader was starved, and then that it was one whose lead moved three times just before second 250. The second was a coincidence.
- That slow hosts are enough. With ample stock, and so few top-ups and pending sales, the same site drained in about 30 s with or without the fix.
- Two other fixes were written and never measured. One gave every second turn to the oldest upload, which would share evenly and keep every till behind until the end. The other is the third point below.

## Later fixes
- **The floor rises with the queue,** by 5 µs for each line that waits. With 500 top-ups a second under endless pressure, 750 of 1,800 pending claims went in before they expired, and now all do (`credit/tests.rs`). The lab's case above was not run again.
- **A line's consecutive uploads are joined,** up to a turn's 16 groups. A till that fell behind one sale at a time used to get one sale a turn.
- **Probation grows when trouble costs a server its leads,** whether by a handover or an election: 2, 8, 32 and then 128 s. Only 512 s with no such loss clears the record. Site3's lead had gone back to server 11 seven times in 300 s.
  In the unit test, a server that is slow only while it leads takes the lead three times in two minutes, where it took it five times. The price is that such a server is no refuge for others meanwhile.

A wrong guess: that top-ups wait long at the floor in ordinary trade. With 900 devices, and three servers on two cores beside eight busy loops, the credit was mostly at its floor, and in the ticks that we sampled before a kill, none waited 80 ms.

## What is left
- **A leader that lacks CPU keeps its lead,** although a neighbour has room. Health goes by the log's wait and discounts late turns, on the ground that load follows the lead. Stolen time does not. Gossip already carries pressure, so such a leader could hand one seam to a host with much less.
- **Greetings get about eight places in each turn of the store,** however long turns are. In that starved run, they waited up to 2 s when the lead went back, and the kill cost 8.3 s. Devices should move more slowly to a leader that is under pressure.
- **A killed leader is found only by its silence.** In four runs at full size, its neighbours' calls were refused about 0.1 s after its links closed. The biggest site had a new leader after 0.44 to 0.57 s, and the root after 1.3 to 2.4 s, since a far peer is never late. A refused call could make it late at once.
