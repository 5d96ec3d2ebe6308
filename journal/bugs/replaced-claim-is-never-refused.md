# Two pending sales of one till passed a unit between them for ever

**Found by.** The simulator: seed 9008200026.

**How it showed.** Each sale needed two units, the till had one, and no more could be had. Both were refused every second, and neither was declined.

**Cause.** A sale that is given the unit replaces its claim with a smaller one, and takes no refusal of that until the first has its answer. But a router refuses a pending sale's claim only at a later copy, and the till sent none of a replaced claim. At the end of its turn the unit went to the other sale, which did the same.

**Fix.** When a till leaves a refusal aside for that reason, it sends the replaced claim again.

**Test.** `a_sale_is_not_refused_for_the_units_that_its_own_replaced_claim_is_being_granted`.
