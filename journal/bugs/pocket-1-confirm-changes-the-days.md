# pocket-1: `confirm` gave a reserved ticket the days that were listed since

**Found by** the test pass over the fixes of tills and disks.

**How it showed.** A Friday ticket was paid for, and sold for the weekend.

**Cause.** The fix of kiosk-1 looked at the catalog again whenever a sale was booked.

**Fix.** A confirmation keeps its reservation's terms. It is `reserve` that looks again, when its rights have come.

**Test.** The case `pocket-1`.
