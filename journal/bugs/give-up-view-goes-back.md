# give-up-view-goes-back: a view went back at a give-up's flag

**Found by** [a model's check with disasters](../runs/a-check-with-disasters-in-the-audit.md), in its seeds 5 and 9. It was not traced then.

**Cause.** The flag used to skip the pause. A till that has started over keeps its old rows until its first cut, which waits only for its own late groups. Other tills' groups that it had seen were then still parked, so that cut took them away.

**How that is known.** With the pause skipped, a scene's view goes back from 3,000 sales to 512, with no absent till involved. With the pause it stays. The records of those seeds are gone, so it is the same symptom under the same condition, and not a replay.

**Fix.** That of [give-up-resale](give-up-resale.md). `--accept-losing-edits` still skips the pause, and can do this.

**Test.** `no_view_goes_back_at_the_flag_if_the_absent_till_had_done_nothing`, which now guards the fail point `flag-skips-the-pause`.
