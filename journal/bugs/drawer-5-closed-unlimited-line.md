# drawer-5: a pending sale was confirmed with a closed unlimited line

**Found by** the check of the fixes of tills and stock.

**How it showed.** A basket of a cap and a party ticket was confirmed after the party had been closed.

**Cause.** The device looks for closings among a basket's needs, and an unlimited line has none.

**Fix.** Ticketing gives the device a rule that reads the sale's other lines.

**What was left.** [Since fixed](tills-that-went-by-old-news.md). A till goes by the catalogs that it watches, so it does not see another site's unlimited item close.

Fetching that listing before the sale is settled was weighed, and not tried: a sale of this site's stock would then wait for the other site's hosts.

**Tests.** The case `drawer-5`.
