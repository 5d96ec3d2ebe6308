# recovery-6: after a restore, a sale in the books was not counted as sold

**How it showed.** A sale was accepted from quarantine, or came from a till that had itself been restored. Its ticket admitted, but its seat stayed frozen, was released, and was sold again with no alarm.

**Cause.** Only the device told the seam of its late sales, from the rights in its view. A spend named its right by lender and number, so no server could say what a lost right was to.

**Fix.** A right's key spells its whole grant out, so a spend names its item. The server that takes a spend of a right from an earlier incarnation adds word for the lender to that same group, whether it is uploaded or accepted.
So the word is merged exactly when the sale is. Devices no longer send it, and may not. It sorts before other returns, so that a refund in the same cut finds the sale booked.

**Cost.** The format changes. Each right's key, and so each spend, is longer by the item's and the scope's names and a few bytes: about 20 in all.
A spend of a lost right is refused unless the cluster has its scopes and some edition of the device's role may sell the item, as the device's own word was before. Its outbox waits until an operator mends that.

**Tests.** `restored_books::the_sales_of_a_till_that_was_restored_too_are_counted` and `sales_that_are_accepted_from_quarantine_after_a_restore_are_counted`, on real processes. Each has a right that the backup has, and one that it lacks.
Every simulated restore now also requires that no sale which the cluster has is left frozen. The fail point is `late-sale-stays-frozen`.
