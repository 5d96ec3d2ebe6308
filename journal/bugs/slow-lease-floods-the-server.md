# A slow server got a claim from every customer of a crowd

**Found by.** A model's study of the limits.

**How it showed.** When a gateway's server answered 300 ms late in a rush, 23% of the customers got a 503.

**Cause.** A lease lasts at most 250 ms from its request, so each came dead, and every customer claimed.

**Fix.** Once 64 units have been claimed since a lease that has lapsed was asked for, it refuses as `none_now`, until it is 2 s old. A prompt server renews a lease after the first refused claim, so only a flood gets that far.

**Our first fix was wrong.** It used a lapsed lease whenever there was a crowd. But a prompt server's lease lasts about 52 ms, and only a refusal renews it. So at four customers a second, 22 of 30 heard `none_now` of a sold-out item in a cluster at rest, against promise 48. A model's test of the change found that.

**Test.** `a_lease_that_comes_late_stems_a_flood_with_none_now_until_it_is_two_seconds_old`, `a_trickle_of_customers_at_a_prompt_server_goes_on_claiming_although_each_finds_the_lease_lapsed`, and the case `reader-4`.
