# upgrade-1: a till whose servers were all replaced could never deliver

**Found by** the test pass on upgrades.

**How it showed.** A till was away while servers 1 to 3 were replaced by 4 to 6. Opened with a new token, as the runbook says, it dialled only 1 to 3.

**Cause.** A token's addresses were kept by server id, and the device dials only the ids in its topology.

**Fix.** The address book also keeps the hosts of the last token that had news. When none of its own hosts will have it, the device asks the way at those that it does not know. As with its other fallbacks, it calls a server that its topology lacks only if at most half of those hosts are in it, so an old token does not bring one removed server back.

**Test.** `one_open_with_a_new_token_brings_back_a_till_that_knows_no_member`.
