# K38: an honest till that is offline raises *ticket without sale*

**Found by** the review of known bugs.

**How it shows.** An offline till sells a ticket, and a gate admits it and syncs. The alarm names that till until it syncs too.

**Cause.** Servers have a scan on a till's signature, and no sale. A stolen till that signs tickets and never connects leaves just the same rows.

**No fix.** We worked these through, and built none:

| option | why not |
| --- | --- |
| Raise it only once the till has synced without the sale | A thief never syncs, so the promised alarm for a ticket with no sale would never come. |
| Wait for some hours | Honest tills are offline for hours too, and a thief's tickets would admit for that long with no alarm. |
| List it as a warning | That only renames it. |
| Have gates upload the sale with the scan | A code would have to carry the whole signed group and its causes. That is a redesign of codes. |

So the alarm states only the fact, and says that it is usual while a till is offline.

**Test.** The case `K38` asserts that, and that the alarm ends when the till syncs.
