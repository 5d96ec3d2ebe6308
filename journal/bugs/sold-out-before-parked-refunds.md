# `sold_out` while a refund was still parked

**How it showed.** In [a run at full size](../runs/where-the-time-goes.md#through-gateways-with-a-region-down), some 2,000 customers heard `sold_out` in the 10 s after a region's return, although their items had refunds with receipts. No rule of the checker looks at that. We found it while counting the false refusals by their answers.

**The cause.** Nothing is sold out while most hosts of a site are silent, since the site may have refunded any sale. That ended once the hosts were heard, and the cut had their batches. But a far host gives receipts too, and the hosts merge what it parked only after they are back. The rule was older than far hosts. With a few parked groups the gap is a moment, and with 3,000 it was 26 of a customer's 40 answers.

**The fix.** A router also counts a site as silent while the root has a parking notice. Such a notice comes before the first parked receipt, and goes only after the merge, so no new state was needed.

**The cost.** Until then sold-out items say `none_now`, and pending sales of the tour's sold-out items wait. At full size that may be a minute longer. It also holds during a lost region's roll call, and while a far host that died with an open notice is away.

The case `parked-refund` failed without the fix. No scene or fail point guards the rule.
