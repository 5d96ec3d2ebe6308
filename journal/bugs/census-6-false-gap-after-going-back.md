# census-6: a restore after `--go-back` raised a false `LostHistory`

**Found by** the check of the fixes.

**How it showed.** Only groups that the operator had given up were missing, and a till was named now and then.

**Cause.** By reading: a cut could cover the late groups before the given-up ones, and not yet those after. If the till then changed host, its outbox began just behind groups that no server had, which looks like a gap.

**Fix.** A device now gets no cut until all its late groups are merged, so they leave its outbox together.

**Tests.** The case `census-6`.
