# coda-2: a pending sale was declined as closed after its item was reopened

**Found by** the test pass over the last fixes of doubts, listings, gateways and the console.

**How it showed.** The till was asked for another site's item while that was closed, and synced after it was reopened.

**Cause.** The fix of turnstile-4 goes by the saved listing of every need. A sync renewed only those of held or wanted items.

**Fix.** It also renews each saved listing of a pending sale's need that says `closed`.

**Cost.** A sync reads the pending sales. It waits up to a second for the site of such a listing.

**What was left.** [Since fixed](tills-that-went-by-old-news.md). A till that has neither synced nor been asked for the item since the reopening still goes by what it last heard.

**Test.** The case `coda-2`.
