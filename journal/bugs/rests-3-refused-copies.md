# rests-3: a refused copy of a claim was counted too little, or too much

**How it showed.** By attacking [fresh-3](fresh-3-late-refusal-ends-the-count.md), and in unit tests. It was not shown end to end.

- A hold or a customer's claim stopped counting against its role's limit at its first refusal, although a copy that a router had given up could still be granted. So did a pending sale's, if its session had closed, since nobody was then told `unavailable`.
- A pending sale's claim that fresh-3 went on counting made the next claim of the same sale `holds_too_many`, which declines it for good. The till held nothing. fresh-3 caused that.

**Cause.** A claim was either counted in full or not at all, and only a pending sale's was known to have several copies.

**Fix.** Any claim or top-up that goes on again after `unavailable`, or after a session of its device has closed, counts until it is granted or lapses. Once it is refused, it can make another claim `unavailable`, but never `holds_too_many`.

**Cost.** Such a claim keeps its room for some ten seconds after its refusal. A till that is near its limit may meanwhile hear `unavailable`, and stock up less.

**Tests.** In `sync`, `the_refusal_of_a_holds_second_copy_makes_none`, `nor_does_the_refusal_of_a_later_copy_of_any_claim` and `a_claim_that_was_refused_does_not_make_its_own_sales_next_one_too_many`.
