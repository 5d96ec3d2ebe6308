# runbook-1: `revoke` told only one side of a split

**Found by** the test pass on the operator's runbook.

**How it showed.** An operator who reached all five servers revoked a till whose two hosts were cut off from the rest. The command said "Done." The till went on reading customers and selling seats.

**Cause.** The command gave the signed revocation to one server, and never called those that this server thought silent.

**Fix.** It calls every member, and hands the revocation to each that lacks it. It names those at which it does not hold. If the server that it asks cannot resolve `SITE/NAME`, it asks that site's own hosts.

**Cost.** The command takes up to 3 s longer while a member does not answer, and 5 s while one answers but reaches no other. The revocation holds elsewhere before that wait.

**Tests.** The cases `runbook-1`, in `test_trust.py` and `test_revocations.py`.
