# badge-2: a desk that knew of its revocation confirmed a transfer

**Found by** a model's test of roles and revocations.

**How it showed.** The old code went on admitting. Refunds, voids, corrections and erasures succeeded too, and no book showed them.

**Cause.** Only sales and signing checked for a revocation.

**Fix.** All five go through `Till::amend`, which refuses. Promise 10 now says that it does not cover such a device.

**Tests.** `test_revoked_desks.py`.
