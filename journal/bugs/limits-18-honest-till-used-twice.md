# limits-18: after lost history, an alarm said that an honest till had used a right twice

**How it showed.** In the check from outside. A grant was lost with a cut, and its till delivered the one sale. The alarm said that it had used the unit twice, and the runbook said to revoke it.

**Cause.** No server can tell a lost right from one that is retired or made up, so [all three raise the alarm](recovery-8-lost-cut.md). Its words were those of a second use.

**Fix.** It was first reworded to say that the sale may be honest. Since [stranded-1](stranded-1-honest-till-spent-twice.md), it is no `DoubleSpend` at all.

**Cost.** None.

**Test.** `lost_disks::a_till_brings_its_lost_sales_back_and_an_alarm_names_the_seat_that_was_sold_again` now checks the words.
