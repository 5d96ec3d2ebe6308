# tally-7: a pending sale of another site's unlimited item is declined as `unknown_item`

**Found by** the check of clients' records.

**Cause.** With no listing the line is saved as limited, and the seam's refusal is final.

**It is open,** and no fix has been tried. The wallet would have to drop that need from a pending basket once the listing has come.

**Test.** The case `tally-7`, which is expected to fail.
