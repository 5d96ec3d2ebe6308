# uploads-7: damage to a device's write-ahead log could drop its sales in silence

**How it showed.** With an open's first flush only in `device.db-wal`, damage to any page of that file made the device open with no error, and without what two runs had saved.
That state was made by hand. A real full disk left the flush half copied: see [uploads-8](uploads-8-half-copied-log.md).

**Cause.** An open flushes the old journal, and then overwrites it. If SQLite could not copy the flush into the file, for lack of room or because of a reader, it hid that. The file alone then led to a journal that was gone.

**Fix.** The open copies the log with a call whose result is checked, before the first append.

**Cost.** A device does not open while there is room for its log but not for its database to grow. It did once, and then not again.
With 120 KB of sales in a killed till's journal, on a real disk, an open now needs 300 KiB free, where 160 KiB did for one more run. In between, the till can neither sell nor upload until there is room. It loses nothing. It has since been made to [open and upload](limits-14-open-on-a-full-disk.md) there.

**Test.** `no_new_journal_is_begun_while_the_old_ones_records_are_only_in_the_log` in `crates/device-store/src/tests.rs`.
