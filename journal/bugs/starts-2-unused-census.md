# starts-2: a leader's unused census grew with every grant

**How it showed.** By reading, and then in a test. A return waits while the leader [reads its item's loans](cuts-9-made-up-loans.md) for an audit. If its unit has stopped being out twice by then, as when a site gives it back, no audit uses that census.
It stayed for as long as the leader did, and gained an entry for each grant of the item, also once the grant was all back.

**Cause.** A census remembers each loan that is removed, so that a later read of the cut does not bring it back. It went on doing so when there was nothing left to read.

**Fix.** A complete census forgets a loan that is removed. It is then no larger than the item's loans.

**Cost.** None.

**Tests.** In `escrow`, `a_census_that_no_audit_has_used_does_not_grow_with_trade`. Beside it, `no_unit_is_freed_while_it_is_out_whoever_leads_while_its_loans_are_read` changes the leader and forces the seam during a census, and found nothing.
