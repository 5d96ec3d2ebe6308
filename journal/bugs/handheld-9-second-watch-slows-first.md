# A second watch slowed the first

**Found by** the test pass on the device.

**How it showed.** A screen watched a gate's list every minute. The gate then admitted a refunded ticket.

**Cause.** A shape took the last interval that it was given.

**Fix.** It takes the shortest of the run, in every interface, until it is unwatched.

**Test.** `a_slow_watch_does_not_slow_an_earlier_one` in `testing/system/shared_shapes.rs`.
