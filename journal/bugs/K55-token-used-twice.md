# K55: a used token enrolled again after a restore

**Found by** the review of known bugs and limits.

**How it showed.** A token was used after the backup. In the restored cluster, a second device enrolled with it.

**Cause.** The only record of a token's use is its enrolment, which the restore had lost.

**Fix.** A token is good only in the incarnation that it was made for, which the authority already signs into it. Nothing else tells a used token from an unused one: the first device may stay away for ever. The refusal is `Expired`, which every release reads.

**Cost.** A restore ends the unused tokens too. Devices that have enrolled need none.

**What cannot be fixed.** A server that has not heard of a revocation enrols that token, and serves that device. It would otherwise have to reach every member first, so a site with no uplink could enrol and serve nobody. [`revoke` now calls every member](runbook-1-revoke-told-one-side.md), and names the rest.

**Tests.** The cases `K55`, in `test_restore.py` and `test_revocations.py`.
