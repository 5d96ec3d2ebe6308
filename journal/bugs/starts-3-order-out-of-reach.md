# starts-3: a false alarm of a double spend while a site was out of reach

**How it showed.** A restore lost two seats, of which a southern till had sold one offline, with a ticket. They were added again, the other was sold, and the late sale arrived. With the south's hosts down, `status alarms` then raised `DoubleSpend`, and said that the sale had no ticket.

**Cause.** The [alarm for seats without tickets](twice-1-seat-added-again.md) is raised unless the audit finds an order for each late sale. It took an order that it could not read for one that does not exist.

**Fix.** It judges only if every scope has a host that has caught up with the others, and was read to its end. Otherwise that scope is listed as not searched, as for the audit's other checks.

**Cost.** While any scope is out of reach, a true alarm of this kind is not shown either. The seam's list stays, so it comes back with the scope.

**Test.** `restored_books::a_lost_seats_sale_is_not_taken_to_have_no_ticket_while_its_order_is_out_of_reach`. It has dead hosts, and none that is merely behind.

**Since then.** A sale [names its seats by their labels](twice-1-seat-added-again.md), so this rule and its cost are gone. The seam knows which seat was sold, and the alarm needs no order. The test stays.
