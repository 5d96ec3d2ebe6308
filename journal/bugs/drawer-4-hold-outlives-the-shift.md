# drawer-4: a hold that was under way outlived `hand_back`

**Found by** the check of the fixes of tills and stock.

**How it showed.** An app sent `hold`, `hand_back` and `sync` without waiting. The till then still held the units.

**Cause.** The end of a shift cancels the claims made so far. A hold that waited for its listing, or behind another hold, claimed afterwards.

**Fix.** Any hand-back refuses the waiting holds of its items. One that was still fetching its listing asks no seam.

**Test.** The two cases of `drawer-4`.
