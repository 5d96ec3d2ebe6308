# A party's exit counted only for those whom its gate had seen

**Found by** the second test pass on clients.

**How it showed.** Four left by name at an offline gate, and three were then `duplicate`.

**Cause.** The gate took unseen places only if it had seen nobody inside.

**Fix.** An exit takes those inside, then those never seen, and last those who have left. A party's exit that ended somebody's stay does not move past a latecomer's entry.

**Test.** `scripts/test-cases counter-3`.
