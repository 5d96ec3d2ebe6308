# minutes-4: while a member is down, a lost cut stops no grant (open)

**Found by** the test pass over restores and lost history.

**How it showed.** A seat was granted again although the till that had sold it was calling.

**Cause.** A cut counts as lost only once every member has said that it lacks it.

**Fix.** None built. The absent member may have the cut, as after one wiped disk, and a doubt would then stop all grants until every till had synced. It takes a census of the members in reach, and a hold that ends when the cut turns up. There was no time for that.

**Test.** The case `minutes-4`, which is expected to fail.
