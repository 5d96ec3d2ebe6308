# reach-1: customers waited out `wait_ms` for a seam that had no leader in reach

**How it showed.** In a cut-down `sellout.toml`, two servers were split off for 9 s. At three sites, 142 sales each waited 4 s to be left pending. At two others that took 34 ms.

**Cause.** A seam was out of reach only if none of its voters was heard. Those three sites heard one, which could decide nothing.

**Fix.** A server that hears only a minority of a seam's voters sends it checks. If no leader has answered for a peer's timeout, customers are told `unavailable` at once. Counting voters alone would refuse customers whom the leader can serve, when just the links to its followers are down.

**Test.** `tempo::a_seam_of_which_one_voter_is_heard_is_out_of_reach_unless_that_one_leads`. It caught the first version, in which an idle router never sent its check.
