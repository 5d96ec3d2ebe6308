# limits-15: there is no upgrade from one format to the next (open)

**How it shows.** A release refuses the data, the backups and the peers of any other format, and changes nothing. A device that was offline during an upgrade keeps its outbox, and no server takes it.

**Cause.** There is [one format](../decisions/formats.md), and no reader of an older one.

**Why it is open.** Nothing has been released, and the format still changes with many fixes. No reader was built.

**Test.** `the_data_of_the_format_before_is_taken`, in `crates/store/src/storage/stamp.rs`, is expected to fail.
