# uploads-12: an outbox waited if a restore had lost its edition or its scope altogether

**How it showed.** A role was widened after the backup, and a till saved under that. The cluster was restored with a `cluster.toml` as old as the backup. Servers refused the till's outbox until the role was widened again. It is what was left of [uploads-1](uploads-1-lost-edition.md).

**Cause.** No server had the edition, and the device's copy was not signed. To take its word would let any tampered device write anywhere after a restore.

**Fix.** `set-roles` and `restore` sign each edition with the authority's key, under its name. A device keeps those of its role that a new topology lacks, and shows them before its greeting. They count for that session's uploads alone, and for the device's own pending sales.
A certificate now also says when the device enrolled, so one that enrolled after an edition was replaced or lost cannot borrow it. A revoked device's uploads still go into quarantine.

`add-scope` signs the scope too, and a device shows that in the same way. A lost home needs no such proof, since the authority signed it in the token. The server then makes the scope again, empty, on itself and the servers nearest to it.
That needs more than half of the members, as `add-scope` does. The outbox is refused until then, and tried again.

**Cost.** 65 bytes for each edition and later scope in the topology. A new message, which only a device that knows of something lost sends, on every connection. A server checks its signatures off the feed's thread. A device keeps the last 64 editions.
A scope may come back on other hosts than it had, and `add-scope` then says to `move` it.

**Tests.** `delivery::an_outbox_is_delivered_although_the_backup_and_the_configuration_both_lack_its_edition`, and `lost_editions::`.
