# device-16: a move on a nearly full disk said "done" and destroyed the device

**How it showed.** With 72 KiB free, `seamline move` exited with 0, and the device was then damaged for good.

**Cause.** The new database was installed without its log. SQLite had failed to copy that into the file, and hides such a failure.

**Fix.** The log is copied by a call whose result is checked, in a move and in a salvage. If it fails, the old device stays.

**Cost.** None.

**Test.** `a_new_database_is_not_ready_to_install_while_its_records_are_only_in_its_log` in `crates/device-store/src/tests.rs`.
