# stock-23: after a force and then a restore, a sold unit could be frozen, and so be released

**How it showed.** Seed 3005101160, as it then was: "sold, and frozen or free". A forced site had sold one unit twice. After a restore one of the two sales was refunded, and the unit became frozen although the other stood.
An operator who released it would have sold it twice again.

**Cause.** A restore moves a site's loans to the item's keeper, but the note of which units are out twice stayed at the site. So the keeper did not look for the other loan.
Likewise, a unit that one epoch had sold and the other had only lent was frozen with the rest of that loan.

**Fix.** As it freezes an item, the keeper reads all its loans, the sites' too. It freezes no unit that any of them has sold, and notes those that are on two (`escrow/src/frozen.rs`).

**Cost.** A restore reads each closed loan once more. That was not measured.

**Test.** `a_unit_that_a_forced_site_sold_twice_stays_sold_after_a_restore_until_both_sales_are_refunded` and `a_restore_freezes_no_seat_that_one_epoch_sold_and_the_other_only_lent`, in `escrow/src/forced_tests.rs`.
