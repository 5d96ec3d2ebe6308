# Under a tight limit on units, a backlog of pending sales hardly moved

**Found by.** The simulator's seed 15000000020, after declines came to need a census.

**How it showed.** With `units_max` 3, a till ended two pending sales in 50 s.

**Cause.** A router leaves a decline to a later copy of its claim, and tells nobody of the seam's refusal. So the server still counted that copy as units that the till might get, for 10 s, and kept its other sales' claims out. A first guess blamed the role's rate of claims, and a change to that had no effect.

**Fix.** The router passes each refusal that it withholds to the count of the till's holdings.

**Test.** That seed, in `seeds_with_limited_roles_and_the_rarer_calls_are_clean`.
