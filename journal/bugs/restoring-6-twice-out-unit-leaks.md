# restoring-6: a unit that was out twice could stay off sale after a force

**How it showed.** In one of some thousands of random plays with two forces. A unit was on two loans, as after an earlier healing. The seam was forced again during a partition. One epoch emptied one loan and refunded part of the other.
The other epoch emptied that second loan. After the healing the unit counted as sold.

**Cause.** An emptied loan leaves no version, so the other epoch's stands. The audit [asked the holder's home](recovery-4-forced-keeper-leaks.md) only about loans with a unit that was also somewhere else. This unit was free in neither epoch,
and each had cleared its list of units that are out twice.

**Fix.** A seam also keeps the units that ever were out twice, under `$once-twice/<item>`, and asks about their loans too. Past 4,096 runs it keeps just the range that the rest lie in, and so asks about more.

**Cost.** One row for each item that has had a unit out twice, and a question for each loan of such a unit whenever an overruled decision turns up.

**Tests.** `forced_tests::a_unit_that_was_out_twice_is_on_sale_once_each_epoch_has_emptied_one_of_its_loans` in `escrow`. The random test of two forces now requires that no unit leaks, too.
