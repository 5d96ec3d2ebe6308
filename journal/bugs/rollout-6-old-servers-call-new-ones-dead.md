# rollout-6: during an upgrade, old servers called the new ones dead

**Found by** the test pass on upgrades.

**How it showed.** The console and the auditor of a 0.2.0 server showed three dead servers, and lost the true alarms.

**Cause.** Reports named format 35, which 0.2.0 refuses to read.

**Fix.** A report names no format after its caller's latest.

**Tests.** The case `rollout-6`.
