# K65: a log's torn tail passes for damage (open)

**Found by** the simulator's outages, in [damaged logs](../decisions/damaged-logs.md).

**How it showed.** After a power cut a server counted a disk failure, and refused a vouch.

**Cause.** A gap counted as torn only if nothing intact followed it. But the writes of one sync land in any order: a later sector without an earlier one, or a new file without the end of the last.

**The attempt, which was undone.** A gap counted as torn if it looked as a write that never landed leaves it, and no record said that it was synced. No record can say that of a log's last sync.
So a sector of that sync which rotted to zeros passed for torn, a vouch was taken, and [a seat sold twice](lanes-3-vouch-for-blank-sectors.md). That is worse than the stall.

**What might work.** A record that was synced, promised on and then rotted leaves the same disk as one that was garbled before its sync ended. To tell them apart takes a second sync, elsewhere, before every promise. That was not tried.

**Tests.** `writes_that_never_landed_are_no_damage_although_later_ones_did` and `a_garbled_byte_that_was_never_synced_is_no_damage` are expected to fail.
