# An offline gate refused the codes of a new role

**Found by** the second test pass on clients.

**How it showed.** Every code of such a till was `forbidden`.

**Cause.** An unknown role counted as one that may do nothing.

**Fix.** If the badge's edition is later than the gate's topology, an unknown role's code is admitted on trust. So a stolen device of any new role can sign until the gate syncs, which **ticket without sale** then shows. A known role that was widened is still judged as the gate last heard, since nothing in a code proves more.

**Test.** `scripts/test-cases counter-9`.
