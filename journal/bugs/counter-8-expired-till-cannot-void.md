# counter-8: an expired till cannot void

**Found by** a second test pass on clients.

**How it showed.** A till whose certificate had expired confirmed a sale, and rejected its void.

**Cause.** The void asks a server whether the sale has changed, and did not take that refusal for being offline.

**Fix.** An expired or unproven till goes by its memo, as an offline one does.

**Test.** `expiry::a_till_that_has_expired_voids_what_it_sells`.
