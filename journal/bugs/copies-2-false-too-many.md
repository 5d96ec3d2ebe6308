# copies-2: a till that held nothing was told that it held too many

**How it showed.** By attacking [rests-3](rests-3-refused-copies.md), in a unit test and a scripted one. It was not shown end to end.

- A hold got no answer in time, and the app asked again. If the two together passed `hold_max`, the second was `holds_too_many`.
- A sale's claim was slow, a top-up met part of its need, and a smaller claim replaced it. If the two together passed `units_max`, the sale was `holds_too_many`, which declines a pending one for good.

**Cause.** A server counts every claim that may yet be granted, as it must. It took other holds' claims for units that are held. And it cannot tell a sale's replaced claim from another line of that sale.

**Fix.** A hold is judged as a sale is: only what is held, or is claimed for this very basket, makes it too many. Otherwise it is `unavailable`. And a till goes on waiting after `holds_too_many` while its basket has a replaced claim that has had no answer.

**Cost.** Of two holds at once that together pass the limit, the second hears `unavailable`. A basket with a replaced claim may wait out its time before it is refused.

**Tests.** In `sync`, `a_hold_that_has_had_no_answer_does_not_make_the_next_one_too_many`. In the device's scripted tests, `a_sale_is_not_too_many_for_its_own_replaced_claim`.
`roles::a_device_holds_no_more_than_its_role_allows` had asked for `holds_too_many` beside a hold that was under way. It now asks for `unavailable` then, and for `holds_too_many` once that is held.
