# One refusal declines a backlog, and doomed sales keep nothing

**The problem.** With a few very hot items, and busy tills that vanish and return, the fleet took twice as long to come to rest as it once had. We made two workloads to show it, `hot-items.toml` and `return-into-rush.toml`. On 0.5.0:

- A till declined **256 sales in 2 s**, so the last of 9,858 ended 38 s after trade. A decline waits 1.5 s for a census, which makes it the answer to a claim's third copy. And a till claims for 256 sales at once.
- After four sites had returned, **idle refusals were 61%**. A sale that has been granted one line keeps it while it waits for another's refusal. It then let the unit go to the till's next sale, which was doomed too. So a best-seller's last units never came back to the seam, and that till could decline no sale of that item meanwhile.
- At full size, two returning sites made 200,000 claims in 20 s for 22,000 pending sales.

**The floor.** One wait of 2 s for each item that is lacking, and these can run side by side. Then one save for each sale, at about 2,000 a second for each till.

## Options

| option | result |
| --- | --- |
| Claim for more sales at once | Reasoned about. Each keeps its other lines, and [it was slower before](pending-backlogs.md#speed). |
| Let the router count its wait from an earlier claim of that till | Reasoned about. It cannot tell a sale that was made since, which may follow a later refund. |
| Tell the till that a refusal is on its way, so that it lets go of the other lines | Reasoned about. It needs a new message, and each sale would still claim. |
| **[A refusal also answers the sales that were saved before it was asked for](../../crates/device/src/wallet/precedents.rs)** | Chosen. The till knows which those are, so nothing new is sent. |

That was not enough, so three more rules changed. They were not measured apart.

- A unit that is owed back goes to a waiting pending sale only if that lacks nothing else.
- Of the items that have put sales off, the one that did so longest ago is claimed first. It was the latest, and an item that puts sales off is one that has units. So doomed sales queued for just those.
- A sale's pause doubles only if it had something to hand back. It doubled whenever another of its items went first, up to 16 s.

## Measured

Each figure is one run, on eleven cores of a full machine, with no link-time optimisation. The lab called the servers starved in all of them, so trust the counts. No run had a violation.

| | 0.5.0 | one refusal for all | and the three rules |
| --- | ---: | ---: | ---: |
| `hot-items.toml`: from the end of trade until no sale is pending, s | 38 | 10 | 6 |
| until the last final read, s | 46 | 27 | 16 |
| false refusals; idle ones, % | 2.3; 0.9 | 3.8; 1.5 | 1.6; 0.3 |
| `return-into-rush.toml`: idle refusals in trade, % | 61 | 18; 49; 36 | 0.01 |
| false ones, % | 63 | 20; 60; 38 | 1.3 |
| until the last final read, s | 28 | 25; 26; 20 | 15 |
| the rush's winners, p99, s | 1.1 | 1.8; 2.5; 1.2 | 1.3 |
| its losers | 0.8 | 0.9; 1.5; 0.6 | 0.7 |
| the same with seed 77, and three cores for the servers: idle refusals, % | 8.4 | | 0.6 |
| winners; losers, p99, s | 0.8; 1.2 | | 0.6; 1.0 |

**Wrong guess.** We expected one refusal for all to free the last units too. In three runs it did not, since few refusals are final while a site's refunds are still arriving.

## What stands in the way

- **Waits of 11 to 12 s in a rush were not reproduced, and the rush is no quicker.** In one run the p99 was 1.4 to 2 s at the sites that had returned, and 0.5 to 0.6 at the others. One till answered nothing for 3.5 s.
  In another, the twelve busiest returning tills had a flat profile. The lab runs tills at the lowest priority, so we infer that they lacked a core.
- Hardly any sale is declined in the first 4 s after a return. We infer that the routers are waiting for its refunds to be booked.

**Cost.** A `none_now` that is true only for a moment now declines all the till's earlier sales of that item, and not 256 of them. A sale of the item that is confirmed, or 5 s, ends that.
More of the last units go to customers, and fewer to pending sales: `hot-items.toml` confirmed 164 of those and not 271, and 1% fewer sales in all. `return-into-rush.toml` confirmed 3% more.

**Tests.** `pending_backlogs.rs` among the device's scripted tests. The scene `pending_sales_end_although_their_items_refunds_never_do` stopped catching its fail point, since one lucky refusal now ends all its sales. It gained a run with slow syncs, which leaves no gap between refunds.
