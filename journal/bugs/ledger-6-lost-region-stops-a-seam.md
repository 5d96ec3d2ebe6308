# ledger-6: losing the leader's region stopped a seam that had two voters left

**Found by** the test pass on clients' records. [forcing-3](forcing-3-takeover-alarm.md) had seen the stall, and only silenced its alarm.

**How it showed.** The leader's region had 800 kB still to send when it sold a seat, and its uplink failed. The new leader stayed `taking_over` until that region was back.

**Cause.** That of [ledger-7](ledger-7-force-drops-a-decision.md). A new leader emits every earlier decision first, and the causes of one were only in the lost region.

**Fix.** [A voter takes a decision only once its own disk has the causes](../decisions/decisions-follow-their-causes.md).

**Test.** `a_seam_goes_on_without_a_region_whose_uplink_was_behind`, with the fail point `entry-overtakes-its-causes`. The scene of forcing-3 relied on this stall, and now gets there by damage.
