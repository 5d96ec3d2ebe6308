# stock-13: a hold that was refused was kept

**How it showed.** A hold's wait ended just before its grant came. The app heard `unavailable`, and the seat stayed off sale until the shift's end.

**Cause.** A firm right was kept whether or not anybody still waited for it.

**Fix.** Such a grant goes back. The claims of the last 1,024 refused holds are saved, so that also holds after a restart. Saving the holds that were *granted* would be unsafe: a power cut could lose that record, and a hold that the app was promised would go back.

At first the app heard of the refusal before that record was synced, so a power cut just then still left the grant held. Now the refusal waits for the sync. If the write or the sync fails,
the hold ends at once with a storage error, which says that its units may be held after a restart. In that run they still go back. The record had also lacked a claim that a smaller one had replaced.

**Cost.** A small write and a sync for each refused hold, which its answer waits for, and one more record on the device. A hold that made no claim, as when offline, is refused at once.
A disk that hangs keeps a hold past its deadline, as it does a sale. A driver of your own must call `Replica::check_deciding`.

**Tests.** In the device's `scripted/stock.rs`: `the_late_grant_of_a_refused_hold_goes_back_even_after_a_power_cut`, `the_late_grant_of_a_refused_hold_goes_back_although_the_power_is_cut_at_once`,
`so_does_that_of_a_claim_which_a_smaller_one_had_replaced` and `a_hold_whose_refusal_cannot_be_saved_fails_and_its_late_grant_still_goes_back_in_that_run`.
As an expected failure, the second waited for the refusal while no sync ended. It now lets each sync end, but only after it has looked for the refusal.
