# encore-4: a gateway answered 200 to a change that lost history took

**Found by** the test pass over the fixes of restores and stock.

**How it showed.** Every server's disk went back. A repeated withdrawal got a 200, and was not made.

**Cause.** The gateway asked the seam again only in a new incarnation.

**Fix.** It also does once its device has started over. The note that a seam has the change is now a memo of the device's holder id, which both a restore and lost history change. That replaces a replicated row for each incarnation.

**Cost.** In such a cluster, a gateway with a new or restored disk needs the seam for its first repeat of each change.

**Test.** The case `encore-4`.
