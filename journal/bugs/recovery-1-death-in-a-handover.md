# recovery-1: one death during a move left a seam with no leader

**How it showed.** A voter died within a second of a handover. The other two stayed `starting` for good, and a vouch was refused.

**Cause.** The leader goes by reports that are a moment old. Each voter of the new epoch then ran the restart rule, which needs all the others.

**Fix.** A charter names the starts of its voters. Such a *founder* was running before the epoch, so no earlier start of it can have promised anything there. It goes on once the unheard voters are silent.

That was not all. If a second voter restarted in the same moment, it was no founder, and a true vouch for it was refused: with no election in its memory, it looked emptied.
The seam log now records that its server has once rejoined every seam. A voter with such a log and no memory of an epoch is new to it, and can be vouched for. An emptied or damaged log has no such note, [until it has heard from every member](forcing-4-emptied-disk-vouched-for.md).

**Cost.** The formats of the charter and of the seam log. And the voter that was dead has no memory of the epoch, which [counted as a lost disk](seeds-7-voters-wait.md).

**Test.** In the model of the restart rule, founders now go on at any step, with disks lost before and after: `a_founder_need_not_hear_from_the_others_whatever_disks_are_lost_before_and_after`. It is unsafe if later starts do too, as it should be.
The scenes of the fail points `founder-waits-for-the-dead`, `every-start-is-a-founder` and `newcomer-taken-for-emptied`, and `a_new_scope_is_led_although_one_of_its_hosts_has_just_died`.
