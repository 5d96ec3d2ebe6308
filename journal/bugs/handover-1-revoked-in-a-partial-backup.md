# handover-1, tape-1: a till that was revoked while its region was away was excused from the roll

**Found by** the test passes over the operator's tools and over the core.

**How it showed.** A whole and a partial backup were restored. The recovery ended as whole, a received sale was gone, and its refund showed.

**Cause.** The roll took the latest backup's revocations for proof that it had all of those devices' groups. The till's own hosts had not heard, and went on giving receipts.

**Fix.** A revocation excuses a device only if no server was away from every backup that shows it. One whole backup does, and so do those of both sides.

A backup that lacks servers by `--accept-missing-edits` does not say so in its file. The directory notes its cut, and it then excuses no revoked device.

**Cost.** Such a restore needs the flag if any device was ever revoked.

**Tests.** The cases `handover-1` and `tape-1`.
