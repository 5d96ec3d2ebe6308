# recovery-2: a scope that is added after a restore did not know of it

**How it showed.** A site was added after the backup, and added again after the restore. Its tills' late sales were kept, but their units stayed frozen, so releasing those sold 205 of 200 shirts with no alarm.
And in any restored cluster, `cluster release` found none of what a newer scope had lent.

**Cause.** Whether a grant was from before the restore was guessed from its number, and from a `$restored` row. A new seam counts from 1, and had no such row.

**Fix.** A `Grant` names its incarnation, and a seam compares that with the topology's. The row is gone, and so is the leap in a restored seam's numbers. See [recovery-5](recovery-5-incarnation-guessed.md).

**Cost.** The format changes. See there.

**Test.** `restored_books::a_site_that_is_added_again_after_a_restore_passes_on_its_late_sales_and_lends_afresh`, on real processes.
