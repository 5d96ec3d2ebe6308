# guards-5: the seeds can turn sound work away

**How it showed.** Only by reasoning. Any change of timing draws the fixed seeds afresh, so at 9 failures in 92,000 about one change in 14 met a bug that was there before.
A fail point that few seeds catch can likewise survive a change. That has since happened once, to `backup-of-any-cut`.

**Fix.** The four causes of those nine failures are fixed: seeds-1 to seeds-4. The scene of `backup-of-any-cut` tries 64 seeds where it tried 8, and the new ones have a longer delay.

**What is left.** The rate of failures has not been measured again over as many seeds. `upload-before-causes` now has a scene, the trace `upload-waits-for-its-causes`.

**Test.** `scripts/test` itself. All of this is exact for one commit, so it cannot fail there by chance.
