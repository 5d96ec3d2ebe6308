# stock-10: a recall outlived its leader, and stopped all top-ups

**How it showed.** The leader changed just after a recall from an offline till. No till could then stock up on any of 10,141 free units.

**Cause.** `recalling` is in the item's row, and stops all lending for later. Its timer was in the old leader's memory, and only a claim made the new one adopt it.

**Fix.** Sharing adopts it too.

**Cost.** None.

**Test.** `a_recall_that_outlives_its_leader_ends_although_only_top_ups_come`, in `seam/src/tests/final_answers.rs`.
