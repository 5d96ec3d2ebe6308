# The simulator took a kept grant for a leak

**Found by** the simulator, seed 13000000015.

**How it showed.** At rest a till had one unit of a grant for a waiting customer, and had not handed it back.

**Cause.** The simulator was wrong. The grant came 6.5 s after its claim, and the till had refused another customer meanwhile. So it [kept the unit](rush-1-every-grant-is-late.md) for a next one, as it may for up to 5 s. The simulator declared rest after 2.5 s of quiet.
With only that wait changed, the trace is the same line for line up to the old audit, and the till hands the unit back 5.0 s after it came.

**Fix.** While a till has such a grant, rest takes 5 s more of quiet. The audit is unchanged, so a grant that is kept for longer is still a leak.

**Cost.** None to the product.

**Test.** The scene `a_late_grant_that_is_kept_for_a_next_customer_is_back_once_all_is_at_rest` fails in the same way with the old wait. The seed is back in its theme.
