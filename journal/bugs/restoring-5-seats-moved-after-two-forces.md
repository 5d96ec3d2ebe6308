# restoring-5: after two forces, a sold seat could go on sale again

**How it showed.** In a random test. A keeper was forced twice, and both overruled epochs added seats to one item. When they had turned up, a seat that one had sold was on sale.

**Cause.** To merge two maps, the audit moves the forced seam's seats to the end if they are free. But it took every seat that the rival lacked for the forced seam's. One that came from the other overruled epoch
moved too, and that epoch's loan of it then named another seat.

**Fix.** An item counts the seats that an overruled epoch knows by their numbers, and those never move. The later rival's seats are frozen instead. The audit also writes an overruled map again, so that a second cannot displace it.

**Cost.** The format changes: `Item::pinned_seats`. A forced seam writes an item's map once as it first audits the item.

**Tests.** `forced_tests::no_seat_that_any_of_three_epochs_sold_is_on_sale_once_all_have_turned_up` in `escrow`. `after_two_forces_no_unit_leaks_and_no_free_one_is_anywhere_else_whichever_old_voters_turn_up_first` does the same for counted stock.
