# A slow server got a claim from every customer of a crowd

**Found by.** A model's study of the limits.

**How it showed.** When a gateway's server answered 300 ms late in a rush, 23% of the customers got a 503.

**Cause.** A lease lasts at most 250 ms from its request, so each came dead, and every customer claimed.

**Fix.** For as long as the crowd is there, a lease that has lapsed refuses as `none_now`, until it is 2 s old. That is always safe to say. It still lets one claim through for each unit that it shows as free. A customer who comes alone gets a claim, and so a true `sold_out`.

**Test.** `a_lease_that_comes_late_tells_a_crowd_none_now_until_it_is_two_seconds_old`. Two older tests expected a claim from a crowd within those 2 s, and now expect `none_now` there, and a claim after it.
