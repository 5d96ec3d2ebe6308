# handover-6: `revoke SITE/NAME` picked the till that had been replaced

**Found by** the test pass over restores and earlier releases.

**How it showed.** A revoked till's replacement had its name, and was stolen. A split or a restore hid its enrolment. The command revoked the old till again and said "Done.", and the stolen one went on selling.

**Cause.** One match in one host's roster passed for the only one.

**Fix.** Every command that takes a device's name fails if its directory has made another token of that name, and lists the ids. `--on-site` already did. A census was not used: it waits in an outage, and proves nothing after a restore.

**Cost.** A name also needs its id if the other token was never used.

**What is left.** A token from a copy of the directory is not seen. The runbook says to make all in one.

**Tests.** The two cases `handover-6`.
