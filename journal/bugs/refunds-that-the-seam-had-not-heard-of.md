# `sold_out` of a unit whose refund the seam had not heard of

**How it showed.** A site sold the tour's last cap, and refunded it with a receipt. If that site's hosts were cut off, or its leader had just hung, another site heard `sold_out`, and its pending sale was declined for good.

**Cause.** A refund goes by way of its holder's home. That home's voters told the others of it only once they knew of no leader, and only if they could be heard.

**Fix.** [A router](../../crates/seam/src/stranded_refunds.rs) calls nothing sold while most hosts of any site are silent. Voters tell of any refund that has waited 250 ms, with a leader or without. And a pending sale's shortage is held until 1.5 s after its claim came, by when either would have shown.
We did not take 100 ms for a stuck refund, since a seam that nobody waits for decides only every 125 ms. Nor do we count refusals, since a till's tries have no name in common.

**Cost.** While a site is away, the root's items say `none_now` in place of `sold_out`, and their pending sales wait. So do other sites' items, at a till that is not theirs.

**What is left.** A site's own items say `sold_out` at its own tills whoever is silent, although another site may have sold and refunded one. Otherwise no site could sell out with no uplink. That site's books do show a sale for every unit.
This is a choice, and has no proof: `none_now` would break no promise, since promise 48 holds only at rest. The case `silent-refund-own` was expected to fail.

**Closed later.** Those items now say `none_now` too. We first meant to do that only for items that had been lent to another site. That would pass the case, and still be wrong: any till may refund any sale, and the item's seam cannot know who has read an order.
Their pending sales are declined at once as `none_now`, which is true, so the other sites notice only the word. The case `silent-refund` used to require `sold_out` of such an item, and now requires that answer and that decline.

**Tests.** The cases `third-5` and `silent-refund`.
