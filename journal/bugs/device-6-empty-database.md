# device-6: an empty database passed for a new device

**How it showed.** Opening made a new key, and wrote it over the journal that had the old key and every sale. A salvage said that nothing was damaged.

**Cause.** A database was created whatever lay beside it.

**Fix.** Beside a journal, a database that is missing or has no header is damage. A salvage takes it on, and keeps what the journal has.

**Cost.** To start afresh, one must delete the directory, and not just that file.

**Test.** `a_database_that_is_emptied_or_gone_is_damage_and_its_journal_is_salvaged` in `crates/device-store/src/tests.rs`.
