# K9: damage lost saved sales that no server had

**Found by** the list of the salvage's limits.

**How it showed.** One flipped bit cost a sale in the journal, and up to 8 KiB of them in the database.

**Cause.** The device had each group in one place.

**Fix.** A saved group is also appended, with its memos, to `device.unsent-0` or `-1`, until servers have it. A salvage lays what is left of the other files over that copy.
Two other designs were weighed and not built. A second record under another key would share a sector of the journal with the first. A mirror of all the files would double every cut's writes.
The copy costs one unsynced write for each sync, and at most about 64 MiB of room.

**What is left.** A group has one copy if 32 MiB were already waiting, if the disk was full, if a power cut came before the system wrote the second, or if an earlier release, a salvage or a restore of the cluster put it in the outbox.

**Tests.** `salvage::a_flipped_bit_in_the_journal_costs_no_sale` and `nor_does_the_loss_of_the_whole_database_after_a_restart`.
