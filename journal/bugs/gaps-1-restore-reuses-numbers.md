# gaps-1: a restore gave out the numbers of lost counted units again

**Found by** the simulator, seed 12000000017.

**How it showed.** The cluster was restored, a stock scope was forced, and an item was restocked. After a backup it was restocked again, and two of those units were sold. A second restore lost that. The next addition got the same numbers, and two sales named one unit.

**Cause.** A restore numbers new units from the clock, at a million a second, and so stays clear of all that it has lost. [The fix of K12](K12-additions-on-both-sides.md) has a forced seam skip up to 32 seconds' worth. If the next restore came sooner, or its clock was behind, the item's numbers were ahead of the clock, and it simply went on from the backup's, as the lost history had.
Writing the test showed a second way. Gaps were whole seconds' worth, so one that was made after the backup could end just where the next restore began.

The first guess, that the oracle had become too strict about a recovery's flag, was wrong.

**Fix.** An item whose backup is ahead of the clock [leaps](../../crates/core/src/incarnation.rs) before it gains units. That also covers an addition of many millions. And a gap is no longer a whole number of seconds' worth.
Keeping gaps within their restore's own million would be exact, but would shrink them from four million to almost nothing for an item that had gained a million.

A later test pass read that such an item also recorded no start of its lost units, so that a sale which format 34 had dropped stayed unbooked. That record now goes by the same number.

**Cost.** None that is stored or sent. Numbers can still meet if two restores are within about a minute by their clocks, a seam was forced between them, and an item gains over 32,768 units. By reading, the late sale is then a debt, so the count stays right.

**Tests.** `a_restore_soon_after_another_reuses_no_number_…` and `so_it_is_if_the_items_numbers_were_ahead_of_the_restores_clock` in `escrow`. The seed is back in its theme.
