# pocket-2: a repeated `confirm` denied a sale that the first had said stands

**Found by** the test pass over the fixes of tills and disks.

**How it showed.** A restored till said `confirmed`, and then `ended`.

**Cause.** The fix of drawer-7 cancelled the new reservation, and kept no link to the first try.

**Fix.** A memo keeps that link.

**Test.** The case `pocket-2`.
