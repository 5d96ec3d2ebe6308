# roll-3: a seam logged a false alarm during a recovery

**Found by** the check of clients' records across restores.

**How it showed.** Seams logged "alarm: these units are out twice" in recoveries that lost nothing.

**Cause.** A seam books late sales as they come, so a resale can precede its refund. [The count](roll-2-resale-counted-as-a-double-spend.md) waits for the recovery's end, and the log did not.

**Fix.** The line is logged where the double spend is counted, in `server/src/late_twice.rs`, so the two cannot disagree. Outside a recovery that is at once.

**Cost.** Every host of the scope logs it, and not only the leader. A true one that arises in a recovery is logged 30 s after its end, and not by a server that restarts in those seconds. The console's alarm goes by the row, as before.

**Tests.** The two cases `roll-3`: none if the refund comes back, and one if it is given up.
