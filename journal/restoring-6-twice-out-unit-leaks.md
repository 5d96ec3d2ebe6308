# restoring-6: a unit that was out twice can stay off sale after a force (open)

**How it showed.** In one of some thousands of random plays with two forces. A unit is on two loans, as after an earlier healing. The seam is forced again during a partition. One epoch empties one loan and refunds part of the other.
The other epoch empties that second loan. After the healing the unit counts as sold. Nothing is sold twice, and giving the refund again brings it back.

**Cause.** An emptied loan leaves no version, so the other epoch's stands. The audit [asks the holder's home](recovery-4-forced-keeper-leaks.md) only about loans with a unit that is also somewhere else. This unit is free in neither epoch,
and each has cleared its list of units that are out twice.

**Why it is open.** No fix has been tried. Asking about every loan that both epochs knew would write a row for each of an item's loans, at each audit. A better fix is to remember the units that were ever out twice, and ask about those too.

**Test.** `forced_tests::a_unit_that_was_out_twice_is_on_sale_once_each_epoch_has_emptied_one_of_its_loans` in `escrow` is expected to fail. So the random test of two forces checks only that no free unit is anywhere else.
