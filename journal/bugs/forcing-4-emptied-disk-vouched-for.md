# forcing-4: a server took a vouch for its emptied disk

**How it showed.** A newcomer voted in an epoch that only its side of a partition knew. It lost its disk and came up on the other side. When it later learnt of the epoch, with one voter dead, it took a vouch and voted again with none of its promises.
The vouch was false, but the runbook says that a server refuses one for an emptied disk.

**Cause.** The fix of [recovery-1](recovery-1-death-in-a-handover.md) notes on the disk that its server has rejoined every seam. That went by a cluster map which half of the members shared, and a site's handover needs none of them.

**Fix.** The note is written only once the server has caught up with every member, as for `repaired`.

**Cost.** A disk that is new while a member is dead gets the note only when that member returns or is removed. If its server restarts just as a seam is handed to it, and another voter dies, that takes a force and not a vouch.

**Test.** The scene `nobody_can_vouch_for_an_emptied_disk_that_has_not_heard_of_its_epoch`, with the fail point `seasoned-by-a-majority`.
