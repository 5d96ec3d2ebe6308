# ledger-2: two overlapping holds held twice

**Found by** the test pass that checked a record of requests against the promises.

**How it showed.** Two holds of 10, sent together, held 20. Of two holds of 14C, the second was `none_now`.

**Cause.** A hold counted the firm units that the till had, and not those that another hold was about to get.

**Fix.** A hold claims nothing until the earlier holds of the same units have ended. Holds of other items or other named seats do not wait. Two older tests used this doubling to meet part of a hold. They now free a customer's unit instead. The simulator's tills used it too, to get up to four units by holds of one. They now hold one, two, and so on.

**Tests.** Its case in `testing/cases/test_stock.py`, and `a_hold_counts_what_an_earlier_one_is_about_to_get` in `own_units.rs` of the scripted device tests.
