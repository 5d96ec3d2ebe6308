# files-1: after a salvage, a sale stayed pending

**Found by** the check of the fixes.

**How it showed.** A bit flipped in the record of a pending sale. The order reached servers, and its till never settled it.

**Cause.** The second copy lacked the record of the pending transaction.

**Fix.** It has those records, and the deletions too, so that a settled one does not come back. Its files are new in format 35.

**Test.** The case `salvage_leaves_sale_pending.py`.
