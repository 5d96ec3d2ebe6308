# stress-11: a till's top-ups got its customers refused

**Found by** the test pass on great sizes.

**How it showed.** With a forecast for 2,000 items that had sold out, a few customers in 600 heard `unavailable` of a free seat. `prepare` of 1,000 items got none of 150.

**Cause.** Top-ups went out together, and used up the role's rate of claims.

**Fix.** A device paces its top-ups at three quarters of that rate, and items take turns. A server also keeps the last quarter of a burst from top-ups, which covers older devices.
At the shipped 500 a second, `prepare` now takes about 2.7 s for each 1,000 items. That is computed, not measured.

**Tests.** Its case in `testing/cases/test_stock.py`, and `top_ups_keep_within_the_roles_rate_of_claims` in `own_units.rs` of the scripted device tests.
