# operator-3: `release` and `release-frozen` freed a seat whose sale had a receipt

**Found by.** The test pass on the operator's commands.

**How it showed.** The sale of 14C was on two servers that were cut off together, merged or in quarantine. Both commands put the seat on sale, and it was confirmed twice.

**Cause.** A host handed back what its own cut showed as unsold, and `release-frozen` read one host's quarantine.

**Fix.** A server takes [a census](../decisions/every-receipt.md), unasked, before it hands back or refunds a lost device's units, and before it passes a release of frozen units to a seam.

**Test.** `every_receipt::no_command_decides_without_two_servers_that_are_cut_off_and_each_does_without_one`, and `every_receipt::no_frozen_unit_is_released_while_its_sale_may_be_in_quarantine`.
