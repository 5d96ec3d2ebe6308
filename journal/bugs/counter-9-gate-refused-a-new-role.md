# An offline gate refused the codes of a new role

**Found by** the second test pass on clients.

**How it showed.** Every code of such a till was `forbidden`.

**Cause.** An unknown role counted as one that may do nothing.

**Fix.** If the badge's edition is later than the gate's topology, an unknown role's code is admitted on trust. So a stolen device of any new role can sign until the gate syncs, which **ticket without sale** then shows. [So is](tills-that-went-by-old-news.md) that of a till which enrolled after a known role was widened.

**Test.** `scripts/test-cases counter-9`.
