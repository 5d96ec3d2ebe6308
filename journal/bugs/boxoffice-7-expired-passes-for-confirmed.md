# boxoffice-7: an expired reservation passes for confirmed

**Found by** the test pass on the box office.

**How it showed.** After `forget_day` a till reserved under an old id. The reservation expired, and `confirm` said `confirmed`, of the old customer's sale. A `confirm` with another site in its name likewise got the receipt of the till's own sale with that id.

**Cause.** Nothing remembered which stamp the last reservation had. Memos do not name the site.

**Fix.** `reserve` leaves a memo with the whole name, and [`Till::standing`](../decisions/standing-of-a-sale.md) takes a name with no stamp to mean that one. Another site's name is in doubt.

**Test.** `standings::forgotten_and_archived` and `standings::what_a_till_or_a_gateway_remembers`.
