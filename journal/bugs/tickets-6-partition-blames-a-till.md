# tickets-6: during a partition, the audit said to revoke an honest till

**How it showed.** An honest refund of a ticket for another site's gate raised "ticket without stock" for as long as the two sites' servers could not hear each other.

**Cause.** A flaw counted once it had lasted 1.5 s, although its rows came from different servers.

**Fix.** A suspect is read again only from servers that are in step: the console asks each for its cut, and waits until the others include it (`console/src/audit/sources.rs`). That also covers a host that is merely behind.
A line that depends on a scope with no such host is not judged, and the scope is listed as not searched. A first form charged nobody while any two servers were split, which hid every true alarm too.

Other advice that could hit an honest till is reworded: that for a ticket without a sale, an item's namesake, and an oversized sale. An upgrade that outlives a salvaged sale is now a [lost sale](limits-1-refund-without-its-sale.md), not tampering.

**Cost.** A new inquiry, which changes the format. It can make a quiet server seal an empty batch. During a partition, each batch of suspects waits 3 s longer. A forged ticket whose rows are on both sides waits for the partition's end.

**Test.** `false_alarms::a_partition_blames_no_honest_till_and_hides_no_flaw_that_one_side_shows`. `a_forged_ticket_for_a_site_with_other_hosts_is_named` shows that servers do get in step.
