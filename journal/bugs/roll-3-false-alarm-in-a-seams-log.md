# roll-3: a seam logs a false alarm during a recovery

**Found by** the check of clients' records across restores.

**How it showed.** Seams logged "alarm: these units are out twice" in recoveries that lost nothing.

**Cause.** A seam books late sales as they come, so a resale can precede its refund. [The count](roll-2-resale-counted-as-a-double-spend.md) waits for the recovery's end, and the log does not.

**Fix.** None yet.

**Test.** The case `roll-3`, which is expected to fail.
