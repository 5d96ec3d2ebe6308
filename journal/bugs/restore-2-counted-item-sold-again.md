# restore-2: a counted item that was imported again ignored its sales

**Found by** the test pass on backups and restores.

**How it showed.** An item of 10 was imported after the backup, and 7 were sold. After the restore the till brought those back, and the same file was imported. The report said none were sold, and 10 more were.

**Cause.** As in [record-1](record-1-restock-oversells.md): a late sale of a missing item was kept only if it named seats.

**Fix.** A missing item can have [debts](../decisions/late-sales.md) too. Its creation deals nothing to the sites, and pays them. If a stock scope keeps the new item, the same decision hands the debts over, and that seam lends nothing until it has booked them.

**Tests.** In `escrow`, `an_item_that_is_created_again_counts_its_late_sales_whatever_its_kind_and_its_keeper` and `a_debt_is_paid_by_the_very_decision_that_adds_units_and_no_site_is_dealt_them`.
