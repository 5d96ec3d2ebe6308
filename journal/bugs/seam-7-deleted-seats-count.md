# seam-7: deleted seats counted against the limit

**Found by** the test pass on stock.

**How it showed.** An arena of 6,000 seats was deleted, and could not be created again.

**Cause.** The limit of 10,000 counted the retired rows of the map.

**Fix.** It counts only the others. The map must still be bounded, so a deletion that would leave over 40,000 retired seats is refused, which loses nothing.

**Tests.** Its case in `testing/cases/test_stock.py`.
