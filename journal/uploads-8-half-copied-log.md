# uploads-8: a full disk and a damaged log cost sales that the journal still had

**Open.**

**How it showed.** A killed device with 40 sales in its journal was opened with 48 to 80 KiB free. One bit of `device.db-wal` was then flipped. The device reported damage. A salvage kept 17 or 27 of the sales, or could not mend the device at all.

**Cause.** SQLite copies its log in page order. The pages that the file had were overwritten, and the new ones found no room. So the file says that it has the journal's records, and lacks their blocks.
SQLite drops all of a flush from a damaged log, and deletes the log as it closes.

**What was tried.** [uploads-7](uploads-7-only-in-the-log.md) stops the device from selling on in that state, and keeps the old journal whole. It does not close this. Three ways remain, and none was built:

- Make the file large enough before a flush commits. That needs a second handle on it, and closing one drops SQLite's locks.
- Keep a damaged log, and read its frames by hand.
- Have a salvage replay the unbroken run of records that ends where the last flush did. That would not bring back the key.

**Test.** `a_salvage_keeps_what_the_journal_has_beside_a_file_that_took_half_of_its_log` in `crates/device-store/src/tests.rs` is expected to fail.
