# fresh-3: a late refusal stopped a claim from counting against its role's limit (partly fixed)

**How it showed.** By reading, and then in a unit test. It was not shown end to end. A router gives up one copy of a pending sale's claim, and pursues the next. It then passes on the refusal of the first.
The server stopped counting the claim, although the second copy could still be granted. So at a slow seam, a device could come to hold more than its role allows. No unit was sold twice.

**Cause.** Both copies have one number, and any refusal under that number ended the count.

**Fix.** A pending sale's claim that has gone on again after `unavailable` counts until it is granted or lapses, whatever is refused.

**Cost.** If such a claim is refused after all, it keeps its room under the limit for some ten seconds more. The till's other sales may meanwhile hear `unavailable`.
A customer's claim or a hold still stops counting at its first refusal, although a copy that was given up may yet be granted. Counting those on would tell a till that holds nothing that it holds too many.

**Test.** `the_late_refusal_of_an_earlier_copy_makes_none`, in `sync`.
For a hold, `the_refusal_of_a_holds_second_copy_makes_none` is expected to fail.
