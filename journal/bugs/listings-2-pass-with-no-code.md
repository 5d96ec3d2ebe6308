# listings-2: a till whose catalog had yet to arrive sold a pass with no code

**Found by** the check of the fixes.

**How it showed.** A pending pass was confirmed as merchandise.

**Cause.** Its line was fixed as it was rung up.

**Fix.** Settling takes `admits` and `days` from the catalog. Held units have [their saved listing](listings-1-held-item-of-another-site.md).

**What is left.** A till that is upgraded offline has rights and no listing, and nothing on its disk says what they are. Refusing them [was tried](census-3-upgraded-till-refuses-holdings.md), and broke promise 20, so they sell by their lines, as before the upgrade. The same holds if a forecast's or a pending sale's grant outruns the listing.

**Test.** The case `listings-2`.
