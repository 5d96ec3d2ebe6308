# record-1: adding lost stock again after a restore oversold it

**Found by** the checker of clients' records, in random runs.

**How it showed.** An item had 10 passes. After the backup 10 were added, and 15 sold. After the restore the till brought all 15 back. The operator added the 10 again, as the alarm advised, and 25 were sold of 20.

**Cause.** A late sale of counted units that the item lacked was dropped with a line in the log. Only sales of seats waited for their stock. A lost cut had the same hole.

**Fix.** Such a sale is a [debt](../decisions/late-sales.md), which any free unit pays, in the decision that frees or adds it. The alarm's advice is now right, and says what to do below format 35, where there are no debts.

**Tests.** `counted_stock_that_is_added_again_after_a_restore_pays_for_the_sales_that_came_back` on processes, and `forced_tests/debts.rs` in `escrow`.
