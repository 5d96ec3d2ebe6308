# outside-14: a second alarm of one kind never paged

**Found by** the test pass on other projects' problems.

**How it showed.** One was settled, and another came 40 minutes later.

**Cause.** The count was compared only with that of one to two hours before.

**Fix.** A rise over the last quarter of an hour pages too, if that server has had the duty for an hour.

**What is left.** One that comes within that quarter of an hour raises only `AlarmsStand`.

**Tests.** The two cases `outside-14`.
