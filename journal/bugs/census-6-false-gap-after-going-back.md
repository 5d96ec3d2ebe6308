# census-6: a restore after `--go-back` raised a false `LostHistory`

**Found by** the check of the fixes.

**How it showed.** Only groups that the operator had given up were missing, and a till was named now and then.

**Cause.** By reading: a cut could cover the late groups before the given-up ones, and not yet those after. If the till then changed host, its outbox began just behind groups that no server had, which looks like a gap.

**Fix.** A device now gets no cut until all its late groups are merged, so they leave its outbox together.

**Tests.** The case `census-6`. It first restored one backup twice. Since [rollcall-2](rollcall-2-going-back-and-a-later-backup.md) that rightly waits for the flag, so the case's set-up never ended. Its second restore is now of a backup made just after going back, and the first order is a case of `rollcall-2`.
