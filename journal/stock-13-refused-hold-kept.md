# stock-13: a hold that was refused was kept (partly fixed)

**How it showed.** A hold's wait ended just before its grant came. The app heard `unavailable`, and the seat stayed off sale until the shift's end.

**Cause.** A firm right was kept whether or not anybody still waited for it.

**Fix.** Such a grant goes back. The claims of the last 1,024 refused holds are saved, so that also holds after a restart. Saving the holds that were *granted* would be unsafe: a power cut could lose that record, and a hold that the app was promised would go back.

**Cost.** A small write and a sync for each refused hold, and one more record on the device. A power cut between the refusal and that sync still leaves the grant held, where `holdings` shows it.

**Test.** `the_late_grant_of_a_refused_hold_goes_back_even_after_a_power_cut`, in the device's `scripted/stock.rs`.
For that power cut, `the_late_grant_of_a_refused_hold_goes_back_although_the_power_is_cut_at_once` is expected to fail. Holding the refusal back until the sync would mend it, but a failing disk would then keep it past its deadline.
