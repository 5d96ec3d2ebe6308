# A decision's size follows what it changes

**The problem.** An item was one row, and a decision rewrote it whole. So did a notice its slice, and an update its seat map. To see what that cost, we had each server
write down every edit that it put into its lane, and ran three small worlds with six servers:

| world | what it is | what grew |
| --- | --- | --- |
| *hot* | 12 items, 1,000 sales a second for 80 s, a refund for every fifth | The keeper's row averaged 6.6 kB, since it had every site's two growing sets. |
| *rush* | one map of 10,000 seats, 1,500 requests a second, nine in ten by name | The row averaged 4.2 kB. So did an update to a router, and those were 79 of the 111 MB that passed between servers once the row had pages. |
| *scarce* | half of `draw-workload 3` | Nothing. But seams wrote 31 rows and made 1.2 decisions for each sale, whose app wrote 7 rows. |

**Options.** Only the last was built.

1. *Give a returned unit a new number,* so that what is free is always one run. But a unit's number is how a restore, a forced seam and the checker tell that it was sold twice.
2. *An edit that patches a row's bytes.* No reader would change. But every host would still hash and store the whole row. And a forced seam replaces its old voters' version, so their next patch would
   find its base on some hosts and not on others.
3. *A base row and a chain of changes,* rewritten when the chain is as long as the base. It is level only on average, and each reader must replay the chain.
4. **Pages.** A site's slice is a row of its own. A set in over 12 runs is split by halving the range of unit numbers, until at most 48 runs begin in each part. The layout is a pure function of the item, so
   there is no directory, and nothing to balance. The rules of escrow still see one whole item, which the leader keeps decoded.

Three things went with that. A notice says only what its decision added, and so has a key of its own. An update names only the seats that changed. And the check on each decision looks only for the units that moved.

**Measured.** Bytes that seams wrote for each sale in *hot*, before compression, in each ten seconds. The items turn scarce at about 40 s.

| | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| one row | 233 | 281 | 288 | 304 | 1,176 | 842 | 660 | 723 |
| pages | 144 | 157 | 159 | 185 | 356 | 214 | 201 | 196 |

The same in *rush*, in each three seconds, as the map fills:

| | 0 | 3 | 6 | 9 | 12 | 15 | all links, MB/s | winners' p99 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| one row | 1,152 | 1,975 | 2,346 | 2,220 | 1,565 | 807 | 5.1 | 168 ms |
| pages | | | | | | | 3.7 | 168 ms |
| and updates of changes | 644 | 641 | 647 | 657 | 634 | 603 | 1.6 | 172 ms |

The updates went from 79 MB to 2.8. The rush showed no saving of CPU. Each line of both tables is one run.

**A loan is still one row.** Refunds can split it into 65,536 runs, and each further refund of 80 bytes then rewrites a quarter of a megabyte. Paging it was reasoned about: a forced seam's audit *intersects* a loan's versions,
which pages would not allow, and seven other places read loans. So such a grant's returns [take turns](../../crates/seam/src/return_queue.rs) within 2 MiB a second, and delay no other.

In the hostile benchmark, single refunds from a loan in 16,384 runs made 17.0 MB of decisions in 5 s without that, and 4.6 MB with it. An honest sale's longest wait went from 125 to 38 ms, and its median from 9 to 17, on a busy machine.

**Fewer decisions.** Top-ups, closings and reports used to get a decision within 40 ms. Now they wait half a sharing interval for a customer's to ride with. Units that somebody may be waiting for are as prompt as before.
With 40 and 150 ms, *scarce* made 1.32 and 0.89 decisions a sale, at 7.15 and 7.07 ms of CPU. Due fill was 89.8 and 91.1%, and tap to gate 213 ms in both.

**CPU against the baseline.** Three fresh drawn worlds, each with half its devices, rate, stock and time, under one lab on a busy machine, with no thread in real time. Each cell is one run of `04e259e`, and then one of the build of the day.
That build also had quicker merging, and in the last two fewer wakings, so most of the gain is not this entry's.

| seed | 9296 | 4546 | 1529 |
| --- | ---: | ---: | ---: |
| server CPU a sale, µs | 3,401 → 2,499 | 2,653 → 1,967 | 7,155 → 5,291 |
| between servers, MB/s | 6.9 → 5.2 | 2.4 → 1.4 | 8.8 → 7.5 |
| sales confirmed | 38,013 → 36,913 | 27,408 → 25,451 | 21,095 → 20,100 |

**What we guessed wrong.**

- We expected the size of rows to be why drawn worlds were dear. In *scarce* a site's item is 90 bytes. All of the leader's deciding was 10.7% of the servers' CPU, and is 8.0% with items kept decoded.
  The conservation check was 0.4%, and the tally's look at each cut under 1%. What is dear is the *number* of rows, and that is the policy's: there were 1.7 hand-backs and 2.5 notices for each sale.
- A third fewer decisions saved about 1%, which is within the noise. A decision rides in a batch that would have been sealed anyway.
- A notice with the whole slice had been mending something by accident: a site that opens its books before its cut has the listing starts with nothing. So every notice to a site repeats its first deal.
- **Pages made a stock report wrong.** Two drawn worlds in ten ended with a report that called free units sold. A report reads heads before pages, and we looked only for a page that was *newer* than its head. But a site that gives
  scattered units back *removes* their page. A head now counts what is in its pages. We reproduced that in a test, and did not replay those runs. The test also showed that a unit could be counted as held at two sites.
- Making 24 of a report's reads at once, in place of 8, took a report over 40 sites only from 8.5 to 6.4 s. It reads every closed loan and its right to look for alarms, within one device's budget of bytes.

**What is left.** A leader still copies and compares a set whole, at the speed of memory, so the [bounds on scatter](../../crates/escrow/src/scatter.rs) stay. A keeper's head names every site of the first deal, which is about 300 bytes with 40 sites.
Pages add a row for each notice that a keeper takes.
