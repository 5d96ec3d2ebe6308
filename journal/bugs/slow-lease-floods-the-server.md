# A slow server got a claim from every customer of a crowd

**Found by.** A model's study of the limits.

**How it showed.** When a gateway's server answered 300 ms late in a rush, 23% of the customers got a 503.

**Cause.** A lease lasts at most 250 ms from its request, so each came dead, and every customer claimed.

**Fix.** Once 64 units have been claimed since a lease that has lapsed was asked for, it refuses as `none_now`, until it is 2 s old. A prompt server renews a lease after the first refused claim, so only a flood gets that far.

**Our first fix was wrong.** It used a lapsed lease whenever there was a crowd. But a prompt server's lease lasts about 52 ms, and only a refusal renews it. So at four customers a second, 22 of 30 heard `none_now` of a sold-out item in a cluster at rest, against promise 48. A model's test of the change found that.

**Measured.** The first fix gave no 503, and losers' p99 was 3 ms. One run of this one, on seed 771, also gave no 503, but **that p99 is 638 ms again, against the workload's 100**. We infer that the 64 claims after each late lease are over 1% of that crowd. A lower bound should mend it, and has not been tried.

**Test.** `a_lease_that_comes_late_stems_a_flood_with_none_now_until_it_is_two_seconds_old`, `a_trickle_of_customers_at_a_prompt_server_goes_on_claiming_although_each_finds_the_lease_lapsed`, and the case `reader-4`.
