# kiosk-4: a seat that was sold as a partition healed had no days

**Found by** the test pass over clients and connectors.

**How it showed.** The listing's fetch failed, and the claim then succeeded.

**Cause.** A seat was taken to need no listing, since it always admits. But only the listing has its days.

**Fix.** A line that may be a pass, of an item whose listing the till has never had, asks no seam. It is refused or left pending.

**Cost.** That sale is `unavailable` while the catalog cannot be read, even if a seam would grant it.

**Test.** The case `kiosk-4`.
