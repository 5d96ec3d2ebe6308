# rollcall-6, rollcall-8: a new library vouched for what the old one never recorded

**Found by** the test pass over the recovery.

**How it showed.** A till was put back under 0.1.0, or an office changed stock under format 34. Once its app was updated, the recovery ended as whole without those edits.

**Cause.** The library took the lack of a record for a record of nothing.

**Fix.** Its first run notes a [blank](../decisions/blanks-in-a-report.md) if the role may change stock, or if the holder has changed for no recorded reason. A backup from before that is healed has the device named as `unrecorded`.

**Cost.** Such a device needs the flag even if it lost nothing. That includes an app of 0.1.0 that is updated after it has called the restored cluster, so the case `rollcall-1` now gives the flag for that gate too.

**Test.** The cases `rollcall-6` and `rollcall-8`.
