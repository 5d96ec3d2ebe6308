# fresh-3: a late refusal stopped a claim from counting against its role's limit

**How it showed.** By reading, and then in a unit test. It was not shown end to end. A router gives up one copy of a pending sale's claim, and pursues the next. It then passes on the refusal of the first.
The server stopped counting the claim, although the second copy could still be granted. So at a slow seam, a device could come to hold more than its role allows. No unit was sold twice.

**Cause.** Both copies have one number, and any refusal under that number ended the count.

**Fix.** A pending sale's claim that has gone on again after `unavailable` counts until it is granted or lapses, whatever is refused.

**Cost.** If such a claim is refused after all, it keeps its room under the limit for some ten seconds more. The till's other sales may meanwhile hear `unavailable`.
A customer's claim or a hold still stopped counting at its first refusal, and a claim that was counted on could make another "too many". Both are [rests-3](rests-3-refused-copies.md).

**Test.** `the_late_refusal_of_an_earlier_copy_makes_none`, in `sync`.
