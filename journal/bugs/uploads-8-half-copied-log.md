# uploads-8: a full disk and a damaged log cost sales that the journal still had

**How it showed.** A killed device with 40 sales in its journal was opened on a nearly full disk. One bit of `device.db-wal` was then flipped. The device reported damage. A salvage kept only some of the sales, or could not mend the device at all.

**Cause.** SQLite copies its log in page order. The pages that the file had were overwritten, and the new ones found no room. So the file said that it had the journal's records, and lacked their blocks.
SQLite drops all of a flush from a damaged log, and deletes the log as it closes.

A kill in the middle of that copying could leave the file's place in the journal ahead of its blocks too. With the log then damaged, the device opened *with no error* and without those records.

**Fix.** Two things.

- A flush makes the file large enough, with real writes and a sync, before it commits. So a full disk fails the flush and leaves the file whole, with the key. The handle for that stays open as long as any connection, since closing one drops SQLite's locks.
- The database says where the records that it last took in end. An open and a salvage take in again the unbroken run of records that ends there, which changes nothing in a sound file. So a salvage also gets back the recent records of any lost block.

On a real file system with 0 to 256 KiB free, in steps of 8, the old build lost up to 40 of 80 sales at five sizes, and this one loses none.

**Cost.** The database has two more columns. A flush that grows the file writes its new pages twice, and takes one more sync. An open reads the journal twice, and the blocks that the last flush touched, so it may report their damage sooner.

**Tests,** in `crates/device-store/src/tests.rs`: `a_salvage_keeps_what_the_journal_has_beside_a_file_that_took_half_of_its_log`, `a_flush_commits_only_when_the_file_has_room_for_it`
and `a_file_that_took_any_pages_of_its_log_loses_nothing_that_the_journal_has`.
