# keeping-5: a seam stays unfounded if its voters all stop before they meet

**Open.**

**How it showed.** Each of three servers was started alone with `--found`, and stopped. Started together, they served, but no seam ever had a leader. A second `--found` is refused. A restored cluster does the same.
Free edits go on, and nothing is lost. No stock sells until an operator [forces the seam](../docs/runbook.md#forcing-a-seam).

**Cause.** The order to found lasts for one start, and a voter writes nothing until it has heard from the others. Three disks with no memory are then taken for three that were lost.

**Why it stays.** A voter of a later epoch first writes an empty memory, and one that is told to found could do the same: see `is_new` in `Voter::new`. That was not built.
Its empty memory would no longer count as a lost disk, which changes when a seam may resume after two losses, and we had no time to check that with the model and the simulator.

**Test.** `a_seam_is_founded_although_its_voters_were_all_stopped_before_they_met`, on processes, is expected to fail.
