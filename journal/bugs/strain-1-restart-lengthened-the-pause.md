# strain-1: one restart of a till made a give-up stop every site for its whole backlog

**Found by.** A model's test at size.

**How it showed.** The region's last moments had one sale, and another site was shown nothing for 41 s.

**Cause.** How far a till had offered its outbox to hosts was in memory, so a new run counted all that it found.

**It is still open.** [Quicker couriers](../decisions/a-regions-return.md) shorten the pause, which still lasts for the whole backlog.

**What failed.** We had a till store that number while it parked, and offer a host nothing later until the record's removal was synced. That ended the long pause. But a till whose disk was full could not remove the record, so its unparked sales reached nobody: 2,311 of 2,312, in a model's test of that change. A run that can write nothing cannot tell the next what it has offered. Removing the record with each sale that is not yet parked would be safe, but a kill then mostly finds it removed. A pause is the lesser harm, so we took the record out.

**Test.** The case `strain-1` and the scene `other_sites_pause_no_longer_for_a_till_that_has_restarted_in_the_outage` are expected to fail. The case `reader-1` guards against that attempt's fault.
