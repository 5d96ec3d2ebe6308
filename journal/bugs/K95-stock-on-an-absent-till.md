# K95: an absent or returning till keeps stock off sale (open)

**Found by** the review of known bugs.

## A till that is killed or switched off

Its rights stay off sale, also those under a reservation that has expired.

No change was tried, because none can keep the promises. Take two runs that are alike until a till falls silent. In one it was killed. In the other it is offline, and sells its units: an expired reservation's seat may have been confirmed in time.
The servers see the same in both. If they free the units in the first run, they sell them twice in the second. Promise 52 forbids that.
Rights that lapse would not help, since the servers could not know what was sold before the lapse. The units return when the till does, or when an operator releases them.

**Test.** The case `K95-killed` is expected to fail.

## A hand-back behind a backlog

A till's groups are uploaded in order, so a seat that it hands back stays off sale until all that it saved earlier has arrived.

Not tried, for lack of time. A hand-back cannot simply go first, since the last one closes its loan, and the seam then counts the rest as sold ahead of those sales. It would need a message of its own, which names only the unsold units.

**Test.** The case `K95-backlog` is expected to fail.
