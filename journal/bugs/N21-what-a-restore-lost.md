# N21: the warehouse's takings kept some of what a restore lost, and it deleted the rest

**Found by.** A model's reading of where features meet.

**How it showed.** A lost sale was deleted, although its money had moved. If it had been archived it stayed unmarked, and so did a lost payment for an archived sale.

**Cause.** A gateway forgets archived sales, and those of days that it does not follow. So it cannot say that one was lost.

**Fix.** Rows are marked `lost`, and leave `takings`. The mark goes if a late till brings the sale back. When a day is unarchived, or the gateway's days change, the warehouse reads the whole site again, and marks what is missing. The stream lists `lost_payments` of archived sales.

That left a backup which has a day's first archive and lacks its second. So the feed keeps the keys of later archives, and reports those that do not come back. It cannot if its file was lost, or it did not see which archive took a sale. That day then has `may_lack_sales`.

**Test.** `N21` in `test_warehouse_losses.py`.
