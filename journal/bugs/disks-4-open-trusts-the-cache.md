# disks-4: after a failed sync, the next open trusted the cache

**Found by** the test pass on disks.

**How it showed.** A sync failed just after a ring had grown. The till was opened again and sold on. After a power cut it was damaged, and its salvage stranded 279 units.

**Cause.** Linux marks the pages of a failed sync clean. The open counted them as durable, and no later sync wrote them.

**Fix.** An open syncs the rings, the note, the database's log and the witness, and drops them from the cache before it reads them, as servers do. Writing them all again was the other option, but a full disk may refuse that.

**Tests.** `lost_syncs::an_open_goes_by_the_disk_and_not_by_what_a_failed_sync_has_left_in_the_cache`.
