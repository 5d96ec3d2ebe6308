# recovery-5: after a restore, a force and another restore, old grants passed for new ones

**How it showed.** An honest till was refused for ever, and a refunded seat went on sale where it should have been frozen.

**Cause.** A restored seam numbered its decisions from its incarnation times 65,536, and any lower number was taken to be from before. A force leaps about two weeks' worth of those.

**Fix.** A first attempt picked an incarnation beyond the forces in the backup, with a margin. It could not cover a force after the backup. Now nothing is inferred:

- A `Grant` names its incarnation. So do the keys of its right and of its closed loan, and the fingerprint in a return's key, since two incarnations can now use one number.
- A restored seam goes on from the highest sequence number that the backup has for it, in any epoch. Before, a forced seam's version of a row could count as later than the restored seam's.
  The restore also takes over a forced seam's seat maps and its lists of units that are out twice, which the restored seam could otherwise never replace.
- A late sale was booked only for counted units below a number that also came from the clock. An item now records where its numbering stood at the restore.

New counted units still start at a number that comes from the clock. If units that the restore lost had reached it, which takes a million for each second between two restores, a late sale of one is not booked.
That is so for any unit that was added after the backup, but here its ticket may have the number of a new unit.

**Cost.** The format changes. A grant is encoded as before until a restore, and then takes about ten more bytes.

**Tests.** `restored_books::a_grant_of_a_seam_that_was_forced_after_the_backup_is_from_before_the_restore` and `a_restored_seam_takes_over_what_a_forced_one_wrote`, on real processes, and the simulator's theme Afterlife.
