# shop-6: after a force, a late right reaches a till whose shift has ended

**Open.** What follows comes from reading, and none of it was built.

**Found by** a model's check of a webshop's record.

**How it shows.** A van's claim reaches two voters just before they are cut off, and their seam is forced. The van ends its shift. When the old voters return, it holds 20 units, which stay off sale.

**Cause.** The forced seam cancels the claim, and its audit later lets the overruled voters' loan stand, as it does every loan.

**Why freezing in the audit is not enough.** The right stays good at the holder's home, so the van could sell the units after an operator had released them. Nor does the lender know what the holder has sold.

**A design.** The audit asks the holder's home about each overruled loan whose claim its own epoch has cancelled, as it does about doubted ones. If the right is unused, the home ends it as a release does, and the lender freezes what comes back. A later sale is then booked late. That needs new rows, and so a format, of which the escrow knows nothing yet. The simulator's rule that nothing is frozen without a restore must also learn of it.

**Tests.** The case `shop-6`, which is expected to fail.
