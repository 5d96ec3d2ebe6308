# fetch-1: a slow `fetch` lacked rows that a later one had shown

**Found by** seed 910907 of the check of clients' records.

**How it showed.** The later answer lacked 27 of the till's own rows.

**Cause.** A fetch has the own edits from before it began. Later ones cannot be added, since their causes may be later than its cut.

**Fix.** In JSON lines and TypeScript, whose answers have an order, a fetch that is overtaken by one of the same rows begins again. Later ones then wait for it, so it ends.

**The other SDKs** have that rule since it moved down into `Device::fetch`. The library's own questions stay outside it, or a sale could wait behind an app's long read.

**Test.** The case `fetch-1`.
