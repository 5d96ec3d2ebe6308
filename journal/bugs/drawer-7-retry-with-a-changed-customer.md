# drawer-7: a restored till sold a retry again if its customer had changed

**Found by** the check of the fixes of tills and stock.

**How it showed.** The sale's customer was corrected at its confirmation, or erased later. The till was put back, and the app repeated its requests.

**Cause.** A retry is told from a new sale by its lines and its customer, as the books have them.

**Fix.** `confirm` compares again with the customer that it is given, and answers `conflict`. If the buyer has been erased nobody can tell, so the answer is `in_doubt`, and nothing is sold.

**Cost.** A new sale with the name and the lines of a forgotten, erased one needs another name.

**Test.** The two cases of `drawer-7`.
