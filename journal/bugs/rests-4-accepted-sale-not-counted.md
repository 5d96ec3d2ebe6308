# rests-4: a sale on trust that was accepted from quarantine moved no counter

**How it showed.** It was left of [fresh-5](fresh-5-sale-on-trust-fires-no-alert.md), and shown on real processes. An operator accepted a revoked till's sale on a lost right. Its seat came off sale, and `lost_cuts` stayed as it was. Only the till's greeting had been counted, perhaps long before.

**Cause.** The count was made where an upload is admitted, and an accepted group comes another way.

**Fix.** It is made where groups go into the lane, which all do.

**Cost.** A sale on several lost rights counts once for each.

**Test.** On real processes, `a_sale_on_a_lost_grant_that_is_accepted_from_quarantine_is_counted`.
