# lostcut-5: after a lost cut, a removal that comes before its version is ignored (open)

This is what is left of [recovery-8](recovery-8-lost-cut.md). It takes the loss of both of a cut's disks, with no restore.

**How it shows.** A device saw a version in that cut, and removed or overwrote it. It delivers its outbox. The version then comes again, from its writer's outbox or with the lost servers, and stays.
If the first server does not host the row's scope, some hosts may keep it and some not, until they mend, as in [lostcut-1](lostcut-1-unchecked-versions.md). The alarm may then name an honest device.

**Cause.** A removal of a version that has not arrived [does nothing](device-11-early-version.md), since a thief can guess dots. Only a restored cluster keeps a note of it.

**What was weighed,** by reasoning alone.

- *Let a late group leave notes in any cluster.* That would cover the two outboxes. But any device can call its groups late, so a thief could plant notes in every cluster, against the day that a cut is lost.
- *Let a note drop a write that is on time.* Only that covers servers which return, and it is [together-1](together-1-planted-notes.md) again.

Keeping both values loses nothing, and removing the row once more mends it.

**Test.** `a_removal_counts_although_its_version_was_in_a_lost_cut_and_comes_after_it`, in the store, is expected to fail.
