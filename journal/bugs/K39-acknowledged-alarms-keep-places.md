# K39: alarms past the first 50 were never listed

**Found by** the reading of the known issues.

**How it showed.** Of 55 second refunds, five stayed hidden after the others were acknowledged.

**Cause.** Only second scans made room for those that were acknowledged.

**Fix.** Every kind does, in `Examples`.

**Tests.** The case `K39`.
