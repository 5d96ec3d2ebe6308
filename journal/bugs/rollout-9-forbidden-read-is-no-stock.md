# rollout-9: an online supervisor oversold another site's item as unlimited

**Found by** the test pass on rollouts.

**How it showed.** 5 of 2 were confirmed.

**Cause.** The role may not read that `$item/`, and the error counted as no stock.

**Fix.** Such a till claims a seat that does not exist, and the refusal says whether the item does. Widening the shipped role would have mended no custom role, and no running cluster.

**What is left.** If the seam is silent for 1 s, the line sells.

**Test.** The case `rollout-9`.
