# copies-3: a hold that was still waiting handed its own grant back

**How it showed.** By attacking [stock-13](stock-13-refused-hold-kept.md), in a scripted test. A hold's claim was slow, and a smaller one replaced it. The slow one was then granted the last units, and the till handed those back.
The hold went on waiting, and could be refused for lack of them.

**Cause.** Any firm grant whose claim had ended was taken for a refused hold's.

**Fix.** The grant of a replaced claim meets its hold, if that still waits.

**Cost.** None.

**Tests.** `a_hold_takes_the_grant_of_its_own_replaced_claim`. `whatever_the_disk_does_a_hold_that_was_granted_is_kept_and_one_that_was_refused_is_not` tries stock-13 and [opened-1](opened-1-cut-shown-while-the-witness-fails.md)
with late grants, failing syncs and power cuts at random, and found nothing more.
