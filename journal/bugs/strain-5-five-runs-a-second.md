# strain-5: parked sales were merged at five runs a second

**Found by.** A model's test at size.

**How it showed.** Long after a till with 400 runs had synced, no site heard `sold_out`, and exports failed.

**Cause.** After each run a courier waited a tick for the removal of its rows, and another to choose the next.

**Fix.** It goes straight on to a run that follows directly, and awaits only the last removal. A run that it must upload still takes one commit.

**Test.** The case `strain-5`, and the scene `a_lost_tills_runs_are_merged_without_a_pause_between_them`.
