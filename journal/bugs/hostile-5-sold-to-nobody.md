# hostile-5: stock that is sold to nobody, with no alarm

This is what was left of [security-3](security-3-spent-on-nothing.md), after [hostile-3](hostile-3-off-sale-unnoticed.md). The tests are in `off_sale::`.

## A device whose enrolment a restore lost: fixed

Only its certificate had its role, so the audit did not judge it. Now a host that lacks a caller's enrolment has the seam record it again, and goes on asking after the session has ended. That costs one lookup for each connection.
Test: `a_till_whose_enrolment_a_restore_has_lost_raises_an_alarm_by_spending_on_nothing`.

## A role that may write more than the books: fixed, where its sales have orders

The audit guessed from a role's keys whether its sales have orders, so one key for a cloakroom ended the alarm, and an operator could not say otherwise. Now `sells_by_order = true` says so, for any role that an operator defines. Roles have a new field, which the shipped ones [set](trust-6-widened-role.md).
Test: `a_role_that_is_wider_than_the_books_raises_an_alarm_by_spending_on_nothing`.

**Without that setting it cannot be done.** `spend` takes any edits, or none, and that is how an app with no tickets uses up limited things. Take such an app, under `member`, that spends ten units and writes nothing else, and a thief that makes the same calls.
The configuration and every message are the same, so whatever names the thief names that app. `a_role_that_need_not_write_orders_spends_without_an_alarm` shows it.

## Whole orders, at any price: cannot be done

Take an honest till that sells ten shirts offline, and a stolen one that makes the same calls while nobody pays. Both send the same bytes, with the same key. The payment and the customer are outside the system, so it cannot tell the two apart.
A price list would not help, since the thief would write the listed price. Nor would a limit on sales, since the honest till can reach any limit that the thief can. Only the cash can tell.
What can be had is there: the orders name the till, and a refund brings the units back. `an_order_for_nobody_passes_for_a_real_one_until_it_is_refunded` shows it.

## A sale from before a restore that is ended with no refund: fixed

The audit did not judge those, since an honest refund that came before its late sale used to be dropped.
It is kept since [restoring-4](restoring-4-refund-before-its-late-sale.md), so the audit now judges them, and looks for refunds that are under way at the item's keeper too. That costs it some reads.
The tests are `off_sale::a_line_from_before_a_restore_that_is_ended_without_a_refund_raises_an_alarm`, and for the honest `nor_do_refunds_of_sales_from_before_a_restore`.
