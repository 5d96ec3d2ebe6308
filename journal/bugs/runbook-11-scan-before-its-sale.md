# runbook-11: after a restore, a scan showed before its sale

**Found by** the test pass on the runbook.

**How it showed.** A gate with a quicker link than the till delivered first, and another gate read the scan as broken.

**Cause.** A scan by name did not say which rows it rested on.

**Fix.** A restore opens [a recovery](../decisions/recovering-from-a-restore.md), so no edit has to say that.

**Tests.** The case `runbook-11`.
