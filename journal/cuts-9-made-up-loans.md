# cuts-9: a stolen till could keep a seam busy for hours, also once it was revoked (partly fixed)

**How it showed.** A tampered till with the shipped role said that its run was late, and spent one unit on each of 20,000 grants that it made up. That took 1.5 s, and it was revoked at once.
50 s later the seam's leader had turns of 174 ms, and rising. An honest till's hand-back had by then waited 20 s, and its units were still off sale. There was an alarm, but no command ended it.

**Cause.** Each [sale on a lost grant](lostcut-2-lost-grant.md) makes a loan. If its unit was out already, the seam read all the item's loans to see that, and again to audit it. Such sales go before all other returns.
Each return of a unit that is out twice brought an audit about too, and those did not even count towards a decision's size. Sales from before a restore had the same costs.

**Fix.**

- Such a sale reads no other loan. What is out is the item's stock less what the seam has, and the unit is just noted as out twice.
- One audit serves all of an item's returns that come together. Audits have a budget, and beyond it those returns are postponed, which delays no other (`escrow/src/audit_turns.rs`).
- The first use of a right that the server does not have is charged as a millisecond. So a device makes up 200 loans a second, where it made up 13,000, and is named.

**What is left.** One audit still reads all of an item's loans in one turn, at some tens of microseconds each. So if an item has thousands of loans, honest or made up, a return of a unit that is out twice takes a turn of over 100 ms.
A device can bring that about only after an alarm, and for about a tenth of the time. To spread an audit over decisions, its loans would have to stand still meanwhile, or each unit's loans be counted in the books. Neither was built.

A till can also split the list of units that are out twice into 200,000 runs. Each made-up sale then fills a decision's room for returns, and 1,000 of them kept an honest hand-back waiting for 7 to 25 s. `release --unordered` of that till had not ended after four minutes, and why was not found.
To bound that list, sales beyond it would have to wait unnoted, and their units could be freed and sold a third time.

**Cost.** A return that has a unit which is out twice may wait half a second for each megabyte that the last audit read. After a restore or a lost cut, a device uploads sales on 200 lost rights a second at most.

**Tests.** In the escrow, `made_up_sales_of_a_unit_that_is_out_read_no_other_loans`, `returns_of_a_unit_that_is_out_twice_share_audits_and_hold_up_no_other` and
`a_long_list_of_units_that_are_out_twice_does_not_fill_a_decision_for_each_return`. On real processes, `a_till_that_makes_up_many_lost_grants_is_slowed`.
`the_audit_that_a_return_brings_about_is_spread_over_decisions` is expected to fail.
