# limits-12: a device's backup can bring back a sale that was never confirmed (open)

**How it shows.** A backup reads a till's files while a sale is written and not yet synced. The power is cut before that sync, so nobody is told of the sale, and the till sells the unit to its next customer.
If that backup is ever restored, the copy gives up its rights, but uploads the first sale. The books then have two sales of the unit, and `DoubleSpend` blames an honest till. [The witness's design](device-witness.md) admitted this, with no test.

**Cause.** The witness says only how far the latest run has come. So a copy cannot tell its run's last sales that were confirmed from those that were not.

**Why it is open.** To drop the sales that the copy's own note does not show as saved would lose one that was confirmed just after the note was copied, which is far likelier. A witness with the end of every run
would tell them apart, but it must fit [one sector](device-7-torn-witness.md). One with the last few runs would mend most cases, and was not built. A backup of a closed device is safe.

**Test.** `restore::a_copy_uploads_no_sale_that_a_power_cut_undid_before_it_was_confirmed`, a scripted test of the device, is expected to fail.
