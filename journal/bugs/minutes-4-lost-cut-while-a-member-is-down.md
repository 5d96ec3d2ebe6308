# minutes-4: while a member was down, a lost cut stopped no grant

**Found by** the test pass over restores and lost history.

**How it showed.** A seat was granted again although the till that had sold it was calling.

**Cause.** A cut counts as lost only once every member has said that it lacks it.

**Fix.** A cut is *missed* if a device proves it, the server that wrote it is in reach and lacks it, and so do all others in reach, for as long as it takes to count a cut as lost. The root records that, and hosts refuse claims until every member has the cut, a doubt begins, or the operator gives the doubt's flag. A partition alone cannot cause it.

Beginning the doubt itself would have been shorter. But that lasts until every till has synced, although the absent member may bring the cut in a minute. And ending it early would use up the proofs of tills whose cuts really are lost.

**What is left.** Nothing stops grants while the absent member is the one that wrote the cut, since that is any partition.

**Cost.** If one disk is wiped while the only other with some cut is away, no stock is granted until that one is back, or is replaced and the doubt has ended. Each host reads one more prefix at each tick.

**Tests.** The cases `minutes-4`. `minutes-4-writer` has since been closed too: a cut is on two disks, so [one absent member explains nothing](../decisions/ending-lost-history.md).
