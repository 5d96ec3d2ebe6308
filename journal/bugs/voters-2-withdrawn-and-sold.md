# voters-2: after a force and a restore, an item could have more units than its stock

**How it showed.** A seed of the theme Ousting: an item had a stock of 145, and 147 units free or out.

**Cause.** A forced site sold two units that its old voters gave back, and the root withdrew them. That is excused while the site has its slice, since a refund there frees nothing.
A restore moves the site's loans to the root. The units stayed withdrawn, and were on the root's loans too. A refund then left them frozen, and so fit to be released, in an item whose stock did not count them.

**Fix.** A restore counts as stock again each withdrawn unit that is sold, and logs an alarm. The audit of a forced keeper does the same when it has no free unit to withdraw instead.

**Cost.** None. No frozen unit is withdrawn in its place, since any of those may have been sold after the backup.

The simulator had met this before, in seed 3061000021, and its oracle was wrongly loosened to excuse it. That is undone.

**Test.** `a_restore_counts_as_stock_what_a_forced_site_sold_and_the_root_withdrew`, in `escrow`.
