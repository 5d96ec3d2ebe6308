# limits-10: a restored copy declined a pending sale whose confirmation had a receipt

This was left of [limits-2](limits-2-pending-declined-unread.md).

**How it showed.** With a scripted server. A till confirmed a pending sale, got its receipt, and was restored from a copy. It came back at a host that lacked the confirmation, as one across a partition does, and declined the sale.

**Cause.** It went by that one host.

**Fix.** It first catches up with every host of its home, as [a gateway does](limits-3-gateway-sells-again.md), and then reads the row, watched or not.

**Cost.** Availability: after a restore of the device or of the cluster, or after lost history, earlier pending sales stay pending while a host of their home is silent, until that is back or replaced. If their home is the root, every server is such a host.

A confirmation that no member has is still unknown, as any edit without a receipt is. The confirmation wins whenever the two meet.

**A role that may not read the row** still declined the sale unread. Now it asks its server for the row's *settlement*, which any edition of its role that may replace the row allows. The answer has the row's value only if that is
a confirmation or a decline, which has neither needs nor intent. So such a role learns how a pending sale ended, of a row that it could overwrite anyway. That is one more message, so the format changes.

**Test.** `pending::a_restored_copy_declines_nothing_that_a_silent_host_may_have_confirmed`, a scripted test of the device. Two older tests beside it now answer as the three hosts.
On processes, `selling::a_restored_copy_declines_nothing_that_was_confirmed_across_a_partition`, and for the end of the wait, `a_restored_copys_pending_sale_ends_once_a_dead_host_is_replaced`.
For a role that may not read the row, `a_restored_copy_declines_no_confirmed_sale_whose_row_its_role_may_not_read`, which was the expected failure, and on processes `delivery::a_role_that_may_only_write_a_row_learns_whether_it_is_a_settlement_and_nothing_else`.
