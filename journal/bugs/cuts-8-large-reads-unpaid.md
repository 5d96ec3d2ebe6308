# cuts-8: a scan paid for one page, however much it read

**How it showed.** By reading [cuts-4](cuts-4-hidden-versions.md), and then in a unit test. One scan may read 16 MiB of large rows, and a look back one row of 3 MiB. Neither sends anything, and each was charged as 64 KiB.
A device with four connections can have one row read for each of 32 shapes, so it could keep a server's thread busy and never be slowed or named.

**Cause.** A scan counted its budget down, and stopped at nothing. What it overdrew was lost.

**Fix.** It counts what it spends, and the device is charged that.

**Cost.** A shape's large rows are read at 8 MiB a second for each of its watchers. One that alone watches a row of 18,000 versions, which changes all the time, gets under two cuts a second, and is listed as slowed.

**Test.** `large_rows_that_change_in_every_step_are_all_read_at_some_cut` in `crates/sync/src/cuts/watches.rs` now also checks the charge.
