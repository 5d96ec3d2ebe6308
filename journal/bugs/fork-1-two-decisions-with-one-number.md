# fork-1: a seam gave one number to two decisions, and a seat sold twice

**Found by** an attack on the design that [ends lost history](../decisions/ending-lost-history.md).

**How it showed.** Three of four disks go back, the seam grants one cap, and the fourth server brings back the history in which 14C was sold. 14C then sold again, with no flag.

**Cause.** A decision's dot is the seam's writer and a sequence number. Voters that have gone back give the next decision, of any kind, the number of a lost one. When that one turns up, marks skip it as a repeat, so the books lack its grant. Hosts may all have met the two in the same order, so they need not differ, and no device need have missed a cut. In `retake-4-early` the first claim was that decision, since it reached a host that had not yet heard.

**Fix.** Fingerprints already tell a repeat from a namesake. A host that meets a namesake of a decision stops at that cut, and the root records it. No flag ends that. A restore does, and `release-frozen` then goes by the orders, since the books show the skipped sale as frozen and not as sold. It also reads the rights' rows, which show the sales that are archived or never had an order. A leader also drops its books if its cut gains a decision that it did not emit, since its own with that number may never be emitted.

`cluster recovery` names a missed cut only once every server that is present has it, and a host stops at that very cut, so three cases no longer wait 2 s.

Hosts at first forgot fingerprints without a server that had been removed, so one that returned late forked a seam unnoticed (`fork-5-removed`). They now wait for it until it is shut out.

**What was left,** and [closed later](fork-4-forks-that-went-unnoticed.md): a fork whose fingerprints are forgotten, and one that only the earlier build has met.

**Tests.** The cases `fork-1` to `fork-3` and `retake-4-early`, and the trace `forked-seam`.
