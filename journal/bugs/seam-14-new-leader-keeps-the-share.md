# A site whose lead changed as its last till handed back kept its share

**Found by** reading, as what was left of [seam-14](seam-14-idle-site-keeps-its-share.md).

**Cause.** A new leader looked at an item only once somebody asked for it.

**Fix.** It also does when the last idle loan of a slice comes back.

**Cost.** One report to the item's owner.

**Left.** If the old leader takes the hand-back, and goes before it has reported, the share stays until somebody needs it.

**Test.** `so_does_one_whose_lead_changes_as_its_last_till_hands_back`, in `escrow`.
