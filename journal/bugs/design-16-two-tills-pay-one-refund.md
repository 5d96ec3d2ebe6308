# design-16: two tills in contact both paid one refund

**Found by** a reading of the code.

**How it showed.** Online and 100 ms apart, 8 of 10 refunds were paid twice. So was one between neighbours with no uplink.

**Cause.** A watched order could be 500 ms old, and tills read no hints.

**Fix.** A change to a watched order first asks its server for a cut, for at most 500 ms. Endings that neighbours have told of count as the order's rows. Both hold for voids, upgrades and transfers too. It costs each a round trip.

**What is left.** Two refunds within the time that news takes cannot be told apart without coordination.

**Test.** The case `design-16`.
