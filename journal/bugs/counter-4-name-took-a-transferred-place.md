# Admitting a buyer by name used the ticket that she had transferred

**Found by** the second test pass on clients.

**How it showed.** The new holder, who had never been in, was a `duplicate`.

**Cause.** A scan by name took the lowest of all valid places.

**Fix.** It takes the buyer's own first, and others only if she has none or staff give a count that hers cannot fill. A gate still cannot know whose code a guest without one would have shown.

**Test.** `scripts/test-cases counter-4`.
