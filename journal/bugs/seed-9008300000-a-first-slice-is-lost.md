# A site's whole first slice of an item is lost from sale

**Open.** No fix has been tried.

**Found by.** The simulator, with seed 9008300000. It fails before the work on speed too.

**How it showed.** At rest, 19 of 47 units were neither free nor out. They were all that north had first been dealt.

**Cause, from the trace.** A top-up reached north's leader before its cut had the item's listing. `open_slice` then makes an empty slice, and the decision wrote that. The first deal is read only while a slice has no row.

**What a fix needs.** A site must decide nothing about a slice until its cut has the listing, as a keeper already waits.

**Test.** Only that seed, which any change of timing may move.
