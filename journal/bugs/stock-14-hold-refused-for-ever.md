# stock-14: a hold was "none now" for ever, with every unit free

**How it showed.** A till ended its shift with no signal. From then on a hold of 600 of 1,000 free units was refused at another site.

**Cause.** The owner judged by the site's last report, and a site never reports that a demand has merely lapsed. Its survey of its own tills could be as old.

**Fix.** Before it refuses a hold, the owner surveys afresh, and calls each site whose last word is in the way, once for that hold. The hold waits for the replies. A gathered site's reply now has its tills' present want.
A timer at the site was the other way, but it would die with the site's leader.

**Cost.** Two notices a site and a round trip for each such hold. A site that is called gives back what it has beyond its tills' wants.

**Test.** `a_hold_is_not_refused_for_what_a_site_once_wanted`, `a_hold_is_not_refused_for_a_till_that_has_gone_since_the_item_was_last_shared`, and for the other side `a_hold_is_still_refused_for_what_a_site_wants_now_and_asks_it_once`, in `escrow/src/slice_tests/at_rest.rs`.
