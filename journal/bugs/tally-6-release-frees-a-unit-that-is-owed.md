# tally-6: a restore put on sale a unit that a late sale had taken

**Found by** the test pass that checked a record of requests against the promises.

**How it showed.** Of two shirts, one was sold offline, released, and sold again, so the late sale took the other. A restore lost the release. Both sales came back on one unit, `release-frozen` freed the other, and a third shirt was sold.

**Cause.** A counted unit that is out twice took no other off sale, unless a release had given its number up.

**Fix.** A release leaves one unit frozen for each sale that shares its number with another, and `release-frozen` says so. After the refund of such a sale, a further release frees it.
Moving the sale to another unit was tried earlier, and undone: the other sale's refund then frees a number that a valid ticket still has.

**Cost.** The release of an item with units that are out twice reads all its loans.

**Left.** If the second sale arrives after the release, no unit comes off sale for it. That is the known issue whose tests in `forced_tests/debts.rs` are expected to fail.

**Tests.** `a_release_keeps_a_unit_frozen_for_each_sale_that_shares_its_number`, in `escrow`, and its case on processes.
