# stock-9: a restock of a tour item reached no till

**How it showed.** 70 s after 10,000 were added, a waiting till held nothing.

**Cause.** A site says what it wants only once. The owner acts on that only while it has a tally of the item, which is in memory: it is dropped when idle, and dies with the leader.

**Fix.** A change of stock opens the tally. So does a top-up that a site passes on ([stock-15](stock-15-given-back-for-good.md)), which covers a leader that dies between a site's report and its deal.

**Cost.** A scan of the item's open loans when its tally is opened.

**Test.** `a_restock_is_dealt_to_a_site_that_told_an_earlier_leader_what_it_wants` and `a_site_is_dealt_what_it_asked_of_a_leader_that_died_before_it_dealt`, in `escrow/src/slice_tests/at_rest.rs`.
