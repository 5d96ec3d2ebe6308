# operator-2: `discard` gave up quarantined sales with no flag

**Found by.** The test pass on the operator's commands.

**How it showed.** A revoked till uploaded three sales to two servers that were cut off together. `discard` said that it had nothing in quarantine, and after the healing the sales were discarded.

**Cause.** Every reader of a quarantine took one host's listing for the whole.

**Fix.** The one function that lists a quarantine takes [a census](../decisions/every-receipt.md) first, and returns whether the list is complete. If it is not, `discard` needs its flag, `quarantine` and `accept` fail after doing what they can, and a lost discard is not repeated.

**Test.** `every_receipt::no_command_decides_without_two_servers_that_are_cut_off_and_each_does_without_one`.
