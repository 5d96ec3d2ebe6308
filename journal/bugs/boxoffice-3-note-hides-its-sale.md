# boxoffice-3: a note with a mistyped stamp made its sale ambiguous

**Found by** the test pass on the box office.

**How it showed.** `order` and `refund` of the bare name named a sale that does not exist.

**Cause.** `only_sale` took any row for a sale.

**Fix.** Notes count only if there is nothing else, and never decide where a new note goes.

**Test.** The case `boxoffice-3`.
