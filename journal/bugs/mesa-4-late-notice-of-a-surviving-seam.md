# mesa-4: 1,331 caps of 1,000 were sold after a give-up, with no flag

**Found by** a model's test of what a give-up freezes.

**How it showed.** A stock scope with a voter in each region dealt north more caps, as the uplink failed. North sold them, and its region was lost. The stock scope had no leader while north was forced. Once it had one, the same caps went on sale again.

**Cause.** A lost seam takes any notice that comes after its force for news. But the force waited only for the members' lanes. A decision that only the lost leader had emitted was still in the surviving voters' seam logs, and the next leader emitted it.

**Fix.** An orphan's force waits until every seam that has lost a voter and kept its quorum has been led for five seconds. A leader's cut has all that its seam ever decided.

**The same mistake elsewhere.** One orphan's force emitted what a surviving voter's log had, perhaps after another orphan had frozen its stock. Those two cannot wait for each other. So an orphan's force now takes promises and reads no log. Its freeze covers whatever that drops, as it does when all three voters are lost.

**Cost.** A site's stock waits while such a seam is without a leader. An orphan with one surviving voter loses the decisions of its last round trip.

**Tests.** The cases `mesa-4`. Two scenes in `last_notices.rs`, each with a fail point.
