# limits-15: there is no upgrade from one format to the next

**How it shows.** A release refuses the data, the backups and the peers of any other format, and changes nothing. A device that was offline during an upgrade keeps its outbox, and no server takes it.

**Cause.** There is [one format](../decisions/formats.md), and no reader of an older one.

**Why it stayed open.** Nothing has been released, and the format still changes with many fixes. No reader was built.

**Test.** `the_data_of_the_format_before_is_taken`, in `crates/store/src/storage/stamp.rs`, was expected to fail.

**Ending.** Format 33 is released, and opens for good: see [upgrades](../decisions/upgrades.md). That test now passes, and so do those of `testing/system/formats` and the audit's `upgrade` and `migration`.
