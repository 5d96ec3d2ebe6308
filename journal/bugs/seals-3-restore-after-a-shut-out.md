# seals-3: after a server was replaced, restoring an earlier backup quarantined honest tills

**How it showed.** [An audit](../runs/a-check-of-the-season.md) replaced a server between its backup and its restore. Eleven devices went into quarantine, and their `sync` did not end until `cluster accept`. Nothing was lost.

**Cause.** `replace` shuts the old server out, which voided all [its seals](../decisions/signed-seals.md), since a thief with its key file could make the same bytes. The restore lost the rights that tills had used up, so their sales on those had no proof.

**A first fix** had tills ask for fresh seals of their used-up rights. It missed a till that was offline until the restore, and a right that was retired because all its sales had been refunded. The same audit still quarantined six devices.

**Fix.** A server signs seals with [a key that it keeps only in memory](../decisions/sealing-keys.md), and a shut-out puts the server's past keys on the roll. A restored cluster takes seals by those, and by no key that the key file has vouched for since. Tills need do nothing, so the first fix is gone.

**Tests.** `sealed_rights::replaced_servers`.
