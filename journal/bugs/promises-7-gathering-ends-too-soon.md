# promises-7: a lone customer heard "none now" because the sites were slow

**How it showed.** At rest and with no fault, a till asked for all 35 free units of a tour-wide item, and would have waited 8 s. It heard `none_now` after 1.006 s.
The machine was overloaded. The server that led every seam had `recall_timeout_ms = 1000`, and twice sent its devices nothing for over 0.3 s.
The till's journal shows no grant and no top-up, and the site's recall of its rights reached it 0.15 s after the refusal.
A second run, with the same setting, refused all 90 units of an untouched item after 1.006 s too. Receipts then took a second, against a median of 0.09 s. Why those servers paused is not known.

**Cause.** The keeper had too few units of its own, and gathered the slices. A customer waited for the sites' replies only for as long as a recall lasts, which is a time chosen for silent handhelds.
Then the recall ended, the slices counted as out of reach, and the customer was refused with most of the time unspent. [stock-19](stock-19-declined-for-a-silent-site.md) had mended that only for pending sales.

The first fix let only a customer who asked within `recall_wait_ms` of the gathering wait longer. A hold, and whoever came later, still heard `none_now` with time left and units free.

**Fix.** One rule, in `seam/src/recall_waits.rs`: a customer or a hold that the sites' outstanding replies could serve waits until half a second before its own deadline, whether or not a recall is under way.
Routers are told how many units are so awaited, and forward the claims that those could meet. Two bounds keep a dead site from holding up a crowd.
Nobody begins to wait for a site that has left others waiting for 3 s, which is what makes it out of reach. A new leader allows half of that for a call that it inherits. And no more claims wait than there could be units for.

**Cost.** If a site is down, those who need its slice in the first 3 s hear `none_now` just before their wait ends, and [after at most 19.5 s](answers-2-patient-customer.md). The keeper lends and deals nothing of that item ahead of need meanwhile.
Later customers are refused at once. An availability update has one more number.

**Test.** The scenes in `slow_sites.rs`: `a_lone_customer_gets_all_that_is_free_although_a_site_is_slow`, with the fail point `gathering-ends-before-its-customer`, `a_lone_hold_gets_all_that_is_free_although_a_site_is_slow`,
`a_customer_who_comes_late_to_a_gathering_gets_all_that_is_free` and `a_customer_who_comes_after_a_recall_has_ended_waits_for_a_slow_site`. `only_the_first_customer_waits_for_a_site_that_stays_silent` bounds the cost.
