# seam-13: a released till was never topped up again

**Found by** the test pass on stock.

**How it showed.** A till with a forecast was revoked, released and reinstated, and held nothing 80 s later.

**Cause.** An item was reviewed when a right came, and not when one went.

**Fix.** It is reviewed then too.

**Tests.** Its case in `testing/cases/test_stock.py`.
