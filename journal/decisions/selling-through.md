# A best-seller's end: selling through, and gathering later

**The problem.** At full size, false refusals were 1.7 to 11%, and the wait for rights was the longest leg of most slow sales. A world of a twelfth the size, with the same rate for each till, had no false refusal and 0.02% slow sales.
So we read the timings of two runs at full size instead.

## What slow claims waited for

| cause | evidence |
| --- | --- |
| A leader that is short of its processor | In the later run, five sites had over 1% slow sales. Their three leaders lost 29 to 32% of their time to the hypervisor. At site 0, a claim for its own item took 76 ms at the median in calm seconds, and up to 376 ms in those with most steal. So claims that cross no backbone were slow. Servers with less work lost as much, and passed. |
| A tour item's last two seconds, after its slices were gathered | 4% of all sales were slow in the first 5 s, when the best-seller ran out. At site 39, 60% of the run's slow sales were in the first 6 s. Most sites had 0.15 to 0.36% in all. |

The 6,650 claims a second include a rush's 2,500 and the refused sales'. Nine in ten of the sales that claimed had a line that no till could have stocked. In a profile of a leader's store thread, deciding took 17%, and nothing in it over 5%.

## Saying "sold out"

[The false refusals](../bugs/resales-1-never-sold-out.md) came from an item whose books never showed it sold out. [That was once solved](selling-out.md) by following the last units, and [undone](three-answers.md) because every refusal then waited.

1. *Hold refunds back until the open loans close.* Reasoned about. The seam would say "sold out" of a unit that it knew to be back before the customer came.
2. *Count sales, until there are as many as there were unsold units.* Reasoned about. Resales would make up for a unit on a silent till.
3. *Follow each unit, but let customers wait only once a trial has shown that the wait ends and is needed.* Built. The leader goes by grants' numbers, and reads no loans.
4. *The same, and forward a waiting customer when a refund comes.* Built, in the commit "Say "sold out" of a best-seller…", and taken out by the next. In a copy of `sellout.toml`, 105 of 164 slow claims in calm times were resales, and those that we traced had waited so.
   With 3, the refund goes to the next customer, as it did before.

**Choice: 3.** Such a refusal takes up to a second, once for each till. Seats, forced seams, and items with a unit on an absent till are as before.

## Gathering later

We tried gathering slices a second before an item's end, and not two. The keeper's least reserve was then half a second of sales, and not one, or it would have taken the sites' last units all the same. **That was taken out again,** since it may cost offline fill. The history has it.

## Measured

One run each, on own disks, with no link-time optimisation. All were starved for over 5%. **Neither change had been run at full size when this was written.**

| 500 devices, 1,800 actions a second, one item at 1,000 | before | 4 | 4, and gathering later |
| --- | ---: | ---: | ---: |
| starved, % | 17 | 12 | 13 |
| customers turned away | 25,880 | 13,563 | 12,549 |
| claims of over 125 ms | 3,255 | 2,328 | 1,337 |
| tap to gate, p99, ms | 324 | 222 | 214 |

The first column's times are worse because it was more starved. Selling through makes no sale quicker.

| on an idle machine: before → 4, and gathering later | 4,500 actions a second, with one hot item | 6,500, with a site cut off |
| --- | ---: | ---: |
| false refusals, % | 0.117 → 0.016 | 0.012 → 0 |
| customers turned away | 97,943 → 39,467 | 45,134 → 42,431 |
| tap to gate, p99, ms | 197 → 190 | 187 → 177 |
| live answer, p99, ms | 149 → 151 | 141 → 117 |
| `due_fill`, % | | **93.8 → 92.0** |

With 3 and gathering later, three more seeds of a scarce world on a busy machine gave a `due_fill` of 89.4 → 88.2, 91.9 → 91.6 and 94.1 → 94.3%. So **the two may cost about a point of fill.** We did not find which does.

## Two figures that were not the store's

- **Idle refusals in drawn world 425214.** A till that is paused between uploading a sale and answering has sold its units, but the lab took them for unsold until the till woke. With 100 of 500 devices paused, one such unit made 24% of requests idle refusals.
  The same record gave none when that sale counted from the pause. We infer the same of 425214, whose idle refusals ended as its tills woke. A copy of it at half the size had none.
- **Refunds passed over for 83 s.** That figure counts every refund between an item's first and last refusal, even of a plentiful item with two late sales. That run had 41,507 such units. One on the same seed with more cores had 19,453, and 488 ms. So we infer that starved devices made it.

## The sell-out

A copy with 1,200 devices on 16 cores, with 4 and gathering later, had 0.02% idle refusals, so the 45% of 0.1.0 are still unexplained. Its p99 was 389 ms. 39% of sales were slow in the 5 s in which two sites came back into the rush, when held rights took two to four times as long too.
The first 10 s had 1.6%, the 5 s after the return 2.2%, and the rest under 0.8%. `served_p99_ms` was infinite, as it is [wherever many items run out](last-units.md#why-due-customers-are-refused).

## Taken out

A customer could hear `sold_out` although at no moment of the call was every unit sold. A right answer comes before the share of refusals, so selling through is gone, with the rushes that spared a crowd its wait. Such an item says `none_now` until its books show every unit sold.

Holding later refunds back while customers wait would make the books agree with that answer. It was only reasoned about. Customers would hear just what they did before, refunds would sell a second later, and a router that sees a waiting refund says `none_now` anyway.

**Cost.** Without selling through, false refusals at full size were 1.7%, against a limit of 1%. That has not been measured again.

A small world shows the cost at its worst: 48 devices, 12 items that all run out, and 300 actions a second for 30 s, of which 15% are refunds. It ran once on each build, with servers starved for over 30% of the time.

| | with selling through | without |
| --- | ---: | ---: |
| false refusals, % | 1.9 | 11.8 |
| customers turned away | 3,983 | 6,275 |
| told `sold_out` | 621 | 456 |

The second build also [waits for stuck refunds](../bugs/refunds-that-the-seam-had-not-heard-of.md), which starved servers have more of. We did not measure the two apart. `smoke.toml` went from 0.5% to 1.2%, in one run each on a busy machine.

## Measured again, on a quiet machine

The 1.2% was the busy machine's. `smoke.toml` on own disks, with seeds 1 to 3, three times each, gave 0 to 0.73% on the release that took selling through out, and 0 to 0.43% with [leases](sold-out-by-a-lease.md). Most were customers turned away in the run's last 5 s.
On a machine with three times more work than cores, the same release gave 1.7 and 11.6%.

A stream of refunds still gives no moment at which `sold_out` is true. What is left to try is to wake more tills in the waitlist's first rounds, so that each refund lies for less long.

## What the false refusals of ordinary trade are

A world of 400 devices and 2,400 actions a second, with no fault and with 17% refunds to make up for its size, gave 2.1, 3.6 and 4.9% in three runs. **No refusal was idle.**
Of the requests that were not served although there were units, 75 to 89% had a line of the one best-seller, which is counted stock. Customers who found the item off the shelf were 48 to 65%, and `none_now` was 14 to 37%. Over four in five came in the 10 s after it ran out, or in the run's last 5 s.

So this is the same cause as before: each refund is sold again, but the next has come by then. Only `sold_out` makes a till drop the item, and it is not true at any moment. Nothing was changed.
