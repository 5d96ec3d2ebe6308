# Stock scopes

**The problem.** The root's seam decided every claim for a tour-wide item that no site's slice could meet. Its voters are spread over the regions, so each decision crossed the backbone
before its right could. In the world below, 2% of sales took over 250 ms to reach a gate, and for all of them the longest leg was the wait for rights.

**The options.** The world had 9 servers in 3 regions, 6 sites, 240 devices, 260 actions a second for 40 s, and 30,000 items, a third of them the tour's. It is one run each, on seed 4171, with disks in memory.
The machine was shared, and the servers were starved for 8 to 11% of the time, so **by the lab's rule these times do not count**. Scans, which use no seam, show how alike the runs were.

| | the root, spread | the root, in one region | three stock scopes |
| --- | ---: | ---: | ---: |
| tap to gate, p99 | 266 ms | 188 ms | 201 ms |
| served, p99 | 267 ms | 188 ms | 202 ms |
| answer to a claim for a tour item, p99 | 215 ms | 135 ms | 149 ms |
| scan to gate, p99 | 74 ms | 72 ms | 74 ms |
| refused as `none_now`, of about 7,900 sales | 281 | 209 | 130 |
| `due_refused` | 0.15% | 0.14% | 0.23% |
| the servers' CPU for a sale | 7.3 ms | 7.4 ms | 7.7 ms |

The first two columns are `020a753`, and differ only in the root's `hosts`. The third also has a dozen other commits, among them threads for feeds and bulk work.

**The choice.** The cheap rival is as fast on a small fleet, or a little faster. But it leaves one leader for the whole fleet, has every server merge its books, and makes revocation and every change to the cluster
depend on one region. Stock scopes have none of that by construction. What spreading the deciding is worth on a large fleet has not been measured.

**A region cut off.** The same world with 3 sites, one in each region, on seed 4172. The three servers of the first region were split off for 40 s. The other two sites answered 3,892 sales meanwhile, with no violation.

| the item | what became of the sale |
| --- | --- |
| of the stock scope that was cut off | 626 were confirmed, from rights and slices. 121 were left pending, and 4 were refused for a seat that was taken. |
| of the other two stock scopes | 102 were refused as `none_now`, all but one by the same stock scope, 34 as sold out, and 1 for a seat that was taken. |
| the site's own | 110 were refused as `none_now`, 22 as sold out, and 23 for a seat that was taken. |

Of the pending and refused sales in the first row, 115 could be put down to one line, and those came from just two pairs of site and item. Neither site was granted that item for a later one-line sale before the split ended.
The record does not show a site's free units, so that is only consistent with "no site refuses what it has". A test on real processes sells 240 units of a slice of about 250 through such a cut, with no refusal.
A [scene](../../testing/sim/src/scenes/stock_scopes.rs) reads the site's books at each refusal of a 40 s cut. Its tills sold 95 units of two items, and were refused four times, as `unavailable`, each time with no unit free at the site.
We infer that the 102 are of items whose last units lay in the cut-off site's slice, and did not check it.

**Which scope keeps an item.** It must not change when a stock scope is added.

- *A hash over the stock scopes,* worked out by whoever asks, changes with them.
- *The stock scope creates the item,* and tells the root. Two scopes could then create one name, and a request that creates many items would not be all-or-none.
- **The root creates it, and its row names the keeper.** Sites already opened their slices from that row, so the keeper does the same. The catalog needs no row of its own, and an import writes nothing to a stock scope.

A keeper names its books as a site names a slice, so a grant, and so a ticket's rows, did not change.

**The price.** A request that changes existing items of several keepers is refused, since no seam could make it all-or-none. Ending a shift needs every stock scope. The root's `$item/` row no longer follows sales.
Items that were created before the first stock scope stay with the root: nothing moves an item.

**What went wrong.** The first deal counts as call number 1. At the root every later call had a higher number, since creating the item took a decision. A stock scope's first decision is number 1 too, so a site ignored a gather
that was made in it, and the item stayed at "none now" for good. Three of the first 850 simulated seeds found that. The fail point is `first-call-ties-with-deal`.
Our first guess was a site's leader that was still copying the root, and so could not read the listing. That was not the cause, but it could happen, so such a server no longer decides.
