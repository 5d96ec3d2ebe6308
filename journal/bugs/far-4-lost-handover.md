# far-4: a seam whose last handover was lost could never be forced

**Found by** a model's test of regions.

**How it showed.** A site's seam changed its voters while the region's uplink had a backlog, and the region was lost. `give-up-region` never ended, and the site never sold stock again.

**Cause.** Cluster maps overtake batches. The survivors knew an epoch whose charter was in no surviving batch, and a force waited for its cut to have that charter. If the new voters were survivors, the seam did not even count as an orphan.

**Fix.** A seam is also an orphan while the cut's charter is older than the map's, and names a voter that is shut out. Once the cut has all that is in reach, a force takes promises for the map's epoch, and goes on from the cut's charter. An operator's `force-seam` does the same, and also reads the logs of the cut's epoch. Otherwise a root in this state would have kept the region from being given up at all.

**A wrong guess.** The first gathering asked only the later epoch's voters. A voter of the earlier one had then promised nothing, so it would not tell its log, and the root's scene hung.

**Tests.** The case `far-4`, whose move now [waits for the backlog](far-5-site-that-had-just-left.md). So the force is shown by `a_site_that_was_leaving_is_waited_for_and_sells_again` and `a_root_whose_last_handover_was_lost_can_be_forced`, each with a fail point, and by the end of the case `far-5`.
