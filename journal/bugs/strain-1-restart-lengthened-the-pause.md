# strain-1: one restart of a till made a give-up stop every site for its whole backlog

**Found by.** A model's test at size.

**How it showed.** The region's last moments had one sale, and another site was shown nothing for 41 s.

**Cause.** How far a till had offered its outbox to hosts was in memory, so a new run counted all that it found.

**Fix.** A till stores that number while it parks. It offers a host nothing later until the record's removal is synced, which costs one sync at the region's return. Each run signs the record anew, so a run of an earlier release voids it.

**Cost.** A till that cannot write at all when its region returns cannot remove the record. Its parked sales come by courier, but any that it had not parked wait until its disk has room. No rule avoids that: a run that leaves no trace cannot tell the next what it has offered. Runs that end before the till first reaches its far host still count.

**Test.** The case `strain-1`, the scene `other_sites_pause_no_longer_for_a_till_that_has_restarted_in_the_outage`, and the device's tests in `parking.rs`.
