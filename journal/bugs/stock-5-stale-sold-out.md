# stock-5: a pending sale was declined as "sold out" after a restock

**How it showed.** A till's server was cut off, and 1,000 units were added within a second. The till's pending sale was declined for good as `sold_out`.

**Cause.** The router refused from its cache, which stays current through 1.5 s of silence. A leader that had been replaced could do the same from its books.

**Fix.** A router leaves every pending sale's refusal to the leader. The leader gives it only once a decision of its own has been committed since, as it does "no such item".
At first every try needed a proof of its own. Then a seed's famine never ended: commits outlasted a try, so no refusal was ever heard. So a proof that took over a second is [kept](../../crates/seam/src/proofs.rs)
for the same till's next try of that item, once and for 30 s. A late refusal also lengthens the till's turns, as a late grant does.
A waiting customer could hear the stale answer too. A lease of 2 s covered most of that, until [stock-20](stock-20-replaced-leader-says-sold-out.md) replaced it with a check among the voters, which a kept proof now waits for too.

**Cost.** Each declined pending sale crosses to the leader, and a round of them costs one decision, even an empty one.

**Test.** `no_router_says_sold_out_once_an_operator_has_heard_that_stock_was_added`, `a_router_that_is_cut_off_declines_no_pending_sale_for_what_it_last_heard`, `a_pending_sale_is_declined_although_each_commit_outlasts_its_try` and `a_leader_that_can_commit_nothing_declines_no_pending_sale`, in `seam/src/tests/final_answers.rs`.
