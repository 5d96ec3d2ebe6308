# runbook-4: `archive` missed a stopped gateway of 0.1.0

**Found by** the test pass on the operator's tools.

**How it showed.** The gateway started later, and its stream deleted the day.

**Cause.** The check of gateways took a silent device for a new one. The check of gates did not.

**Fix.** Both ask `may_be_old`.

**Tests.** The case `runbook-4`.
