# stock-19: a pending sale was declined because a site was out of reach

**How it showed.** Found while making the simulator judge declines. With the south cut off, a pending sale of 900 of 1,000 free units was declined for good as `none_now`.

**Cause.** A gathering ends after 1.5 s, and a site that had not replied by then counted like a silent till, whose units may never come back.

**Fix.** While a site that has yet to reply could have enough, the answer is `unavailable`, and the sale tries again. A site's seam comes back or is forced.

**Cost.** The sale stays pending for as long as that site is out of reach, as it would if the item's own seam were.

**Test.** The scenes `a_pending_sale_waits_for_a_site_that_is_cut_off` and `a_pending_sale_waits_for_a_site_whose_seam_is_stuck`, the second with the fail point `silent-site-declines-pending-sale`. It is caught by the rule that every run now has, in `oracle/declines.rs`.
That rule is one-sided: it calls a shortage false only if units that were never lent to anybody could have met the need.

**The first fix was incomplete.** It added only what was free to what the silent site may have. Other tills and sites stock up again while the sale waits, so it was declined after all, a few seconds later.
What can be recalled from them now counts too. The test is the scene `a_pending_sale_waits_for_a_site_that_is_cut_off_while_other_tills_stock_up`.
