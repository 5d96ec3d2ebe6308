# churn-1: a till that had restarted kept its share for good

**How it showed.** The story of [basket-1](basket-1-lapsed-demand-keeps-its-share.md), but with the app of the till that had the large orders restarted. Nearly seven minutes later a prepared till had 2 of the 100 that it wanted, while 480 lay idle.
It could still sell online, since a customer's claim recalls them. It had next to nothing to go offline with.

**Cause.** A seam goes by a till's last top-up. A till says that its demand has lapsed by comparing it with that top-up, which it keeps only in memory. After a restart it had enough and nothing to compare with, so it never spoke again.
That was also so of a forecast that was withdrawn after a restart.

**Fix.** A till that finds spare units from an earlier run tells the seam its demand five minutes later, unless it has asked for more by then. The wait gives it time to learn its customers' rate again, so a busy till loses nothing by restarting.

**What stays.** A till that never runs for five minutes on end does not tell.

**Cost.** After a restart, one top-up for each item that the till still has spare. Another can follow five minutes after such a right changes, if the till wants none. No encoding changed.

**Test.** The scene `a_till_is_stocked_although_the_one_whose_demand_has_lapsed_was_restarted`, with the fail point `demand-outlives-restart`.
