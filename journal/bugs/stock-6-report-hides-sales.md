# stock-6: a stock report hid sales if stock was added meanwhile

**How it showed.** Stock 100, free 50, held 200 and sold 0, where 50 were sold.

**Cause.** A report reads the item and then its sites. It counted held units that were added in between, and so were no part of the stock as it was read.

**Fix.** It counts only held units below the item's `next_unit`, as read.

**Cost.** None.

**Test.** `units_that_are_added_and_lent_while_a_report_is_read_do_not_hide_sales`, in `stock-report/src/tests.rs`.
