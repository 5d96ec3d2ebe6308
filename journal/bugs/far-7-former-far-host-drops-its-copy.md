# far-7: a former far host drops its copy before the next has any

**Who found it.** A model's test of regions, on real processes.

**How it showed.** `add-server` gave a site another far host, and the old one dropped the scope within seconds. The region was lost during the new one's copy, and could not be given up.

**Cause.** A server dropped a scope once two hosts had it. Nothing asked the far hosts.

**Fix.** A former [keeper](../decisions/keepers.md) stays until two hosts and both far hosts have the scope in a checkpoint. Its copy lags, so it answers no reads meanwhile.

**Cost.** While a far host is dead, a former keeper's disk is not freed.

**Test.** The case `far-7`, and the scene `a_region_that_is_lost_in_mid_copy_can_be_given_up`, with the fail point `former-far-host-drops-at-once`.
