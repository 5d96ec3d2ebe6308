# restoring-3: a late sale could be booked where no audit looked

**How it showed.** In a restored cluster, a tampered till spent a made-up right to an item that a stock scope keeps, and named the root as its lender. A seat that was sold already got a second ticket with no alarm,
and a frozen seat that the spend named went on sale. An honest till could do the same, if the root had lent the seat and the item was created again in a stock scope after the restore.

**Cause.** The loan's key had the item's name in its *lender's* books. The keeper knows the item by another name, so its audit never saw that loan, and took its units to be free.

**Fix.** A closed loan's key has the item's name in the books that it is in: `Loan::closed_key_in`.

**Cost.** None. No other loan's key changes.

**Test.** `restored_books::a_late_sale_that_names_the_root_as_lender_of_a_kept_item_is_in_the_keepers_books`, on real processes.
