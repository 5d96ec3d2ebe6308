# leftover-3: the console showed a silent seam as led

**Found by** [the check of the console's pages](screens-S3-S12-console-pages.md).

**How it showed.** All three voters of a site were paused. For about four seconds after none of them answered, the console still named a leader.

**Cause.** It took the leader from another server's overview, which takes that long to miss a peer.

**Fix.** It names a seam's leader only while one of that seam's voters answers it.

**Cost.** A console that is cut off from all of a seam's voters shows no leader, although the seam may have one.

**Test.** The case `leftover-3`.
