# native-11: a query was refused for other queries' memory

**Found by** a model's test of the native device.

**How it showed.** Four queries of 130 MiB each were told that they needed over 256 MiB.

**Cause.** The limit went by SQLite's count for the whole process.

**Fix.** SQLite's allocator is wrapped in one that counts by thread. SQLite's hard limit was rejected, since it would fail a sale too. A Rust app that uses the same SQLite before it opens a device keeps the old count.

**Tests.** `native-11` in `test_sql_guards.py`.
