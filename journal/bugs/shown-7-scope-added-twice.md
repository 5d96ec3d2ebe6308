# shown-7: after a restore, `add-scope` was refused now and then

**How it showed.** `a_site_that_is_added_again_after_a_restore_passes_on_its_late_sales_and_lends_afresh` failed in about one run of five, with "scope east already exists".

**Cause.** A device showed the lost scope's seal first, so its server [made the scope again](uploads-12-edition-lost-twice.md), with itself as the first host. The operator's order then named the same hosts in another order, and did not count as a repeat.

**Fix.** The order of the hosts does not matter to a repeat. If the cluster has chosen other hosts, the order is still refused, and says to use `move`.

**Test.** `a_scope_that_was_made_again_by_itself_can_be_added_on_the_same_hosts` in `crates/control/src/placement/tests.rs`.
