# uploads-1: a restore lost the edition that a device had saved under

**How it showed.** By going through [what servers refuse](../decisions/what-servers-refuse.md). A role changed twice after the backup, and a till saved an edit in between, offline. The restored cluster had only the first edition and the last, and refused that outbox.

**Cause.** `cluster.toml` had only each role's current edition.

**Fix.** `seamline cluster` writes every edition there, with its name. A restore keeps those that the backup lacks. A force of the root makes them again, in order.

**Cost.** `cluster.toml` grows by an `[[edition]]` table for each change of a role. If that file is lost or as old as the backup, the device shows the edition itself: [uploads-12](uploads-12-edition-lost-twice.md).

**Test.** `a_restore_loses_no_edition_that_a_device_has_saved_under_and_lets_in_no_earlier_one` and `a_forced_root_loses_no_edition_that_a_device_has_saved_under`, in [the process tests](../../testing/system/delivery.rs).
