# unseen-39: the alert `DoubleSpend` was silent while an audit found nothing

**Found by** [the second reading of changed tests](../runs/second-reading-of-changed-tests.md).

**How it showed.** A server counted a unit in two sales, and no alert fired.

**Cause.** [recheck-2](recheck-2-offering-again.md) had made the alert wait three minutes and yield to an audit, since an honest restore raised the counter. Since [roll-2](roll-2-resale-counted-as-a-double-spend.md) it does not.

**Fix.** The alert fires on any rise of its counter, as the others do.

**Test.** The case `unseen-39`.
