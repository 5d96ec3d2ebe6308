# turnstile-3: a till that had just been opened said `unknown_item` of a listed item

**Found by** the test pass over tills, gates and the gateway.

**How it showed.** Beer was listed as unlimited while the till was off.

**Cause.** The old catalog had no listing, so the line was claimed, and no seam has such an item.

**Fix.** A counted line with no listing and no rights waits for the till to catch up, within its `wait_ms`. It needs a server either way, and its grant would come behind that catch-up.

**Cost.** One more round trip for such a sale while the till connects or catches up.

**What is left.** A till that is caught up, and sells within a cut's delay of the listing.

**Test.** The case `turnstile-3`.
