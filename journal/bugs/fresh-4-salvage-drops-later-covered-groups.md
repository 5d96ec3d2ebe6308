# fresh-4: a salvage dropped intact covered groups, if the damage had hit a cut's write

**How it showed.** Found by attacking the salvage of [lostcut-4](lostcut-4-sold-in-a-lost-cut.md), and shown by a scripted test. The damage took the write that had moved one group out of the outbox. Every group that was covered after it was dropped,
so those were gone for good if their cut was lost too. If the outbox had newer groups, the salvage also counted them as missing.

**Cause.** That group was in the outbox again, and a salvage put back only the groups before the outbox's first.

**Fix.** It also puts back each that has a neighbour of its own run in the outbox, if their numbers agree.

**What was left.** A later run with no group in the outbox was still dropped, until [rests-2](rests-2-salvage-drops-later-runs.md). Damaged files can yield a group that is far older than its number says, and a mark for that would take unsent sales out of the outbox, which is worse.

**Cost.** None.

**Test.** `a_salvage_puts_back_the_groups_that_were_covered_after_a_lost_write`, in the device's scripted tests. The one after it shows what must not come back.
