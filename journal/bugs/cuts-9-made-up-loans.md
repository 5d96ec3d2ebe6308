# cuts-9: a stolen till could keep a seam busy for hours, also once it was revoked (partly fixed)

**How it showed.** A tampered till with the shipped role said that its run was late, and spent one unit on each of 20,000 grants that it made up. That took 1.5 s, and it was revoked at once.
50 s later the seam's leader had turns of 174 ms, and rising. An honest till's hand-back had by then waited 20 s, and its units were still off sale. There was an alarm, but no command ended it.

**Cause.** Each [sale on a lost grant](lostcut-2-lost-grant.md) makes a loan. If its unit was out already, the seam read all the item's loans to see that, and again to audit it. Such sales go before all other returns.
Each return of a unit that is out twice brought an audit about too, and those did not even count towards a decision's size. Sales from before a restore had the same costs.

**Fix.**

- Such a sale reads no other loan. What is out is the item's stock less what the seam has, and the unit is just noted as out twice.
- One audit serves all of an item's returns that come together. Audits have a budget, and beyond it those returns are postponed, which delays no other (`escrow/src/audit_turns.rs`).
- The first use of a right that the server does not have is charged as a millisecond. So a device makes up 200 loans a second, where it made up 13,000, and is named.

**A list that is split.** A till could also split the list of units that are out twice into 200,000 runs. 1,000 made-up sales then kept an honest hand-back waiting for 7 to 25 s, and `release --unordered` of that till had not ended after
four minutes. There were three causes, each hidden by the one before.

- Reading the list used up a decision's room for returns. So each sale had a decision to itself, and each refund a whole audit. The command saw a unit come back every so often, and so never gave up. Now a decision reads
  a list once, adds all its sales at once, and does not count its longest list (`escrow/src/twice_lists.rs`). The alarm names only the units that are new.
- The first refunds freed every other unit, and then the [bound on scattered free units](limits-6-scattered-refunds.md) postponed those that would have joined them up. Now a return that adds no run is taken.
- The command waited for one part of its refunds before it sent the next, although the next might be the one to make room. Now it sets a part aside after a second, and goes round again.

**The audit's reading.** An audit read all of an item's loans in one turn, at some tens of microseconds each. Now the leader reads some 256 in each decision, and keeps what is out on each in memory (`escrow/src/census.rs`).
Loans that it writes meanwhile go straight in, so none has to stand still. Counting each unit's loans in the books was the other option, but a count that a force had made wrong could sell a unit twice.

**A site's notice.** It cannot be postponed, so a unit that was out twice and came back from a slice had all the loans read in one turn. If they are more than one decision reads, the seam now leaves that unit on no sale, and writes a row that asks for the audit.
That row is postponed as a return is, and a new leader finds it. After a restore it freezes the unit.

**A forced seam.** Its loans can have a second writer, whose late sale of a unit that is out changes no other row, so it took no census, and a till could have all its loans read again and again. But that sale does raise its writer's mark.
So an audit that has read every version notes the sum of the other writers' marks, in a row under `$reconciled/`. While the sum is the same, this leader and any later one take a census as usual. That costs one small row for each item that a forced seam has audited.

**What is left.** The audit of the force itself reads them in one turn, and so does the first after more overruled decisions have come. With thousands of loans that takes over 100 ms, but no till can have it repeated.
It rewrites loans and the item's totals together, and the item cannot be sold from until it has, so spreading it would stop that item's sales meanwhile. That was not built.

The list has no bound, and is written whole. At 200,000 runs, a turn that audits it took 50 to 140 ms on a busy machine, in a build that was not fully optimised. To bound it, sales beyond it would have to wait unnoted, and their units could be
freed and sold a third time.

**Cost.** A return that has a unit which is out twice may wait half a second for each megabyte that its audit or the last one reads. After a restore or a lost cut, a device uploads sales on 200 lost rights a second at most.
A decision can hold two long lists, where it held one. A release whose seam has no leader tries each part once before it gives up.

**Tests.** In the escrow, `made_up_sales_of_a_unit_that_is_out_read_no_other_loans`, `returns_of_a_unit_that_is_out_twice_share_audits_and_hold_up_no_other`,
`a_long_list_of_units_that_are_out_twice_does_not_fill_a_decision_for_each_return`, `a_list_of_units_out_twice_that_is_larger_than_a_decision_leaves_room_for_many_sales_and_their_returns`,
`the_audit_that_a_return_brings_about_is_spread_over_decisions`, `the_audit_that_a_sites_notice_brings_about_is_spread_over_decisions` and `a_unit_is_free_just_when_no_loan_has_it_however_loans_change_while_they_are_read`.
On real processes, `a_till_that_makes_up_many_lost_grants_is_slowed` and `a_till_that_has_split_the_list_of_units_out_twice_can_be_released`.
At a forced seam, `the_audit_that_a_return_brings_about_at_a_forced_seam_is_spread_over_decisions` and `no_census_misses_a_sale_that_overruled_voters_have_booked_meanwhile`.
`the_audit_of_a_force_itself_is_spread_over_decisions` is expected to fail.
So is `one_more_unit_that_is_out_twice_is_noted_in_a_small_decision`.

**The ending.** With [sealed rights](../decisions/sealed-rights.md), a till makes up no more loans than its role may hold units, at each host, and none once it has had seals. So no thief can split the list of units that are out twice into more runs than that. The one slow turn after a force is left.
