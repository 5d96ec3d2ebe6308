# drawer-6: a pending pass that said `admits` got no days

**Found by** the check of the fixes of tills and stock.

**How it showed.** A weekend pass was rung up offline with no listing, and was confirmed without its days.

**Cause.** `complete_pending` skipped any line that said whether it admits.

**Fix.** It gives the listing's days to each line that has none, unless the line says that it does not admit.

**Test.** The case `drawer-6`.
