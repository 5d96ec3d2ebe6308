# epilogue-1: repeated taps of one sale each wait a whole `wait_ms` (open)

**Found by** the check of clients' records, seed 950025.

**How it showed.** A double tap with a `wait_ms` of 4,000 was answered after 9 s. Four taps take four waits if another site's hosts hang. They also do while a till catches up, which came with the fix of turnstile-3.

**Cause.** `Till::ring_up` gives the catalog the sale's whole wait. The time that the tap has waited for its turn comes off only afterwards, for the seam.

**Fix.** None tried, for lack of time. It needs one deadline for both, or that time would come off twice.

**Test.** The case `epilogue-1` is expected to fail.
