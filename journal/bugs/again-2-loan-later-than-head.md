# again-2: a stock report could still count a unit as sold that never was

**How it showed.** By reading [shown-8](shown-8-torn-stock-report.md), and then in a unit test. Between the page with a slice's head and the page with its loans, one till handed its unit back, and another got one that the site had just been dealt.
The report had the first unit as sold. A unit that was just added or released would have done the same.

**Cause.** The loans' number and sum were as the head said, and the later unit was not among its free ones. So nothing looked torn.

**Fix.** Whatever writes an open loan writes its item's head too. So a loan from a later decision than the head that was read makes the item torn, as a later page does, and it is read again.

**Cost.** A busy item is read again a little more often.

**Test.** `a_unit_that_is_handed_back_while_a_newly_dealt_one_is_lent_is_not_taken_for_sold` in `crates/stock-report`.
