# keeping-5: a seam stayed unfounded if its voters all stopped before they met

**How it showed.** Each of three servers was started alone with `--found`, and stopped. Started together, they served, but no seam ever had a leader. A second `--found` is refused. A restored cluster did the same.

**Cause.** The order to found lasts for one start, and a voter wrote nothing until it had heard from the others. Three disks with no memory were then taken for three that were lost.

**Fix.** A voter that is told to found a seam first writes an empty memory, as a voter of a later epoch does. Such a memory cannot answer for two empty disks, since the others may have gone on without it.
So a seam still waits for a force if only one of its voters was ever given `--found`, and that one stopped before they met.

**Cost.** One sync at the founding.

**Test.** `a_seam_is_founded_although_its_voters_were_all_stopped_before_they_met`, on processes, and the scene `voters_that_were_all_stopped_before_they_met_found_their_seams`, with the fail point `order-to-found-leaves-no-trace`.
