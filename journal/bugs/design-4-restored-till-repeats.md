# design-4: a restored till pays twice, and sells a retry again

**Found by** a reading of the code.

**How it showed.** A till's folder was put back from an older copy. Offline it voided a sale a second time. Online it confirmed one name twice.

**Cause.** `sell` and `void` trusted memos that had gone back with the disk. `refund`, `upgrade` and `transfer` trusted a view that had.

**Fix.** A restored till hears every receipt once, and recalls the names that it used in each stall. It voids a sale from before the restore only by the order as servers have it. [The decision](../decisions/standing-of-a-sale.md) also had it refuse some refunds and sales, which was [undone](sales-2-restored-till-refuses-offline.md).

**Test.** `standings::on_a_restored_till`.

**What is left.** A till that could not ask the servers yet sells a retry again. Its disk is the same whether the sale is a retry or new, and it must not refuse a new one. `a_restored_till_that_has_had_no_network_sells_no_retry_again` is expected to fail. The same holds on a day that the till was told to forget, whose names the app has asked to be free.
