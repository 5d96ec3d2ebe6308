# uploads-12: an outbox waits if a restore has lost its edition altogether

**Open.** It is what is left of [uploads-1](uploads-1-lost-edition.md).

**How it showed.** A role was widened after the backup, and a till saved under that. The cluster was restored with a `cluster.toml` as old as the backup. Servers refused the till's outbox until the role was widened again.
The till says why, and loses nothing. A scope that both lack should do the same, and was not run.

**Cause.** No server has the edition, and the device's copy is not signed. To take its word would let any tampered device write anywhere after a restore.

**What would close it.** The authority could sign each edition, and a device could show that. Or servers could put such groups into quarantine, which would still need an operator. Neither was built.

**Test.** `an_outbox_is_delivered_although_the_backup_and_the_configuration_both_lack_its_edition`, in [the process tests](../crates/cli/tests/processes/delivery.rs), is expected to fail. It also shows that the outbox arrives once the role is widened.
